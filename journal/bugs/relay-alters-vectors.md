# Whoever can alter traffic can change a sum or a copy of the state (open)

**Found by** reading the fix for [added frames](relay-adds-frames.md).

**How it shows.** A payload with two words changed passes every check. No job was run through such a relay.

**Cause.** Messages bear a keyed code, but the bytes of vectors and states only a checksum. The data threads' chunks have no code at all.

**What a checksum under the code is worth.** Nothing, against intent. A small reduction's checksum and a state's digest already travel in sealed messages.
But the checksum is a sum of `mix(word + position * GOLDEN)`, so two words can change places, each corrected by `GOLDEN`, and leave it the same. The test does that.

| Option | GB/s on one core, for 256 KiB | Why it was not taken |
| --- | --- | --- |
| Today's checksum, sent under the code | 25.6 | It can be forged, as above |
| That checksum with a secret offset | | It would be cryptography of our own, with no proof |
| HMAC-SHA256 from `hashlib` | 1.06 | The data threads run without the interpreter, and C has no standard library for it. Each would take the interpreter's lock for every chunk, beside the loop that sends heartbeats. A machine would hash four times the vector in each step |
| Keyed BLAKE2b from `hashlib` | 0.70 | The same |
| A code on only the payloads that Python sends | | The gradients of any real model would still have none |
| Linking OpenSSL | | It makes its headers a need of every install |

Only the rates were measured. None of these was built. A tunnel such as WireGuard closes the gap.

**Test.** An expected failure in `tests/open/test_outsiders.py`.
