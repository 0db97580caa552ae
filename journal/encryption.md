# One cipher for every link

## Problem

Pools cross zones, and 0.4.0 sent everything in the clear. A relay's capture of a job held its vectors, sums, state, keys'
names, metrics and script's name. It also had three codes that only authenticated: two keyed BLAKE2b for a frame, and an
AES-GMAC for a payload. The data threads called Python for that one, which took a step [from 51 to 134 ms](bugs/relay-alters-vectors.md).

## The cipher

The rates are GB/s for sealing 256 KiB from C, on one core of a busy Intel Xeon with VAES, as the median of three runs.

| Library | Cipher | GB/s | Verdict |
| --- | --- | --- | --- |
| PyNaCl 1.6.2's libsodium | AEGIS-128L | 8.3 | Chosen |
| | AEGIS-256 | 5.9 | X25519 gives only 128 bits anyway |
| | AES-256-GCM; ChaCha20-Poly1305 | 2.7; 0.9 | |
| Debian 12's OpenSSL 3.0 | AES-256-GCM; AES-128-GCM; ChaCha20-Poly1305 | 3.1; 3.4; 2.2 | This is what pyenv's and Debian's Pythons load |
| conda's OpenSSL 3.6 | AES-256-GCM; AES-128-GCM | 8.9; 11.6 | Fast only on some installs |
| `pyaegis` | AEGIS-128X2; AEGIS-128X4 | 11.9; 26.6 | Young, and it has no key exchange |
| `cryptography` | Any | | Its wheel gives C no function to call |
| TLS | | | Python has shared keys only from 3.13, and its sessions cannot go to a C thread |

The libcrypto that Python has loaded needs no new dependency. But its speed varies threefold with the install, a Python that links
it statically needs a second way, and AES-GCM needs a new key every few hundred GB, which is minutes of one link. PyNaCl is the same
library everywhere, has the key exchange too, and replaces `cryptography`. libsodium's manual sets AEGIS no practical limit on bytes.
Its one figure is 2^48 messages, for random nonces. Ours are counted, and a key still ends there.

C gets the two functions' addresses from `ffi.addressof`, so it needs no header and no exported symbol. `nacl._sodium` is a private module,
so the dependency stops below 2, and a test compares our records with those of PyNaCl's public function.

`pip install .` and the tests of links and relays passed on Debian's 3.11, pyenv's 3.11 and 3.12, and conda's 3.13. The tests of links and of the
data threads passed on conda's Arm Python under QEMU, whose PyNaCl has the code for Arm's AES instructions. uv's Python was not at
hand. Nothing here depends on how a Python was linked.

## The records

A record is ciphertext and a tag, with no length. A header has a fixed size, and gives the lengths of the records that follow.
So frames and chunks have one form, made by two functions in `transport/_cipher.h`.

| Option | Verdict |
| --- | --- |
| The header is a record of its own | Chosen. A frame grows by 48 bytes over 0.4.0's, and a chunk by 40 |
| A plain header, covered by the payload's tag | It shows steps and checksums, and it is acted on before its tag. That was [a bug](bugs/flipped-length-hangs.md) twice |
| A layer of records below the frames, as in TLS | Not built. Each needs a sealed length, which a header already is |

- The count of records lives beside the key, in C, and no caller names a nonce. A data thread moves a cipher out of Python's object, which is then dead.
- A link seals a record only as it leaves, 256 KiB at a time, or a whole state would hold up heartbeats.
- A chunk used to be received straight into its result, and sent straight from it. Now a sender lets go of the reduction once it has made the
  records, and a receiver touches it only once it has a whole one. So a peer that pauses in mid-chunk pins nothing, and the code for that is gone.
- One bad record ends its connection. A chunk with a bad code used to leave it open for another try.
- Checksums stay. A result's goes into the ledger, and they cover the memory before the cipher and after it.

## The handshake

The challenges became X25519 keys, so there is no new round trip. The proofs cover what the exchange gives, so a mere
reader of the traffic can no longer test guesses at the secret. Whoever takes a call still can.

The first 16 bytes name the protocol. That is the length of 0.4.0's challenge, so an old peer is known at once, and does not
wait for more. Tried both ways against 0.4.0: this side logs the cause, and the old `status` says that the secret or the version differs.

## What the event loops' links pay

`experiments/link_costs.py` gives the CPU time of both ends together, here with an agent's settings of `malloc`. Three runs each, in turn.

| µs | 0.4.0 | Encrypted |
| --- | --- | --- |
| A connection | 460 to 511 | 765 to 823 |
| A frame of 100 bytes | 53 to 55 | 48 to 51 |
| A payload of 1 MiB | 753 to 812 | 988 to 1,064 |

With glibc's own settings that payload takes 2,000 µs. Only agents send payloads.

## The exchange between agents

These are steps of 64 MiB from four agents over loopback, on a 32-core AMD EPYC virtual machine that ran nothing else. Each is one run's
median in ms, and the rows of a table took turns. The goals were twice Gloo's speed with one worker an agent, and 1.15 times 0.3.0's time with eight.

A worker still copied its results then, so a switch left that copy out. `experiments/exchange_switches.patch` has the other switches.

| | One worker each | Eight |
| --- | --- | --- |
| Gloo | 78.5, 77.9, 68.1 | |
| 0.3.0 (d97963f), with no cipher and no codes | 35.9, 33.5, 36.7 | 63.1, 62.3, 65.1 |
| Encrypted, with the worker's copy | 59.5, 52.5, 56.0 | |
| **Encrypted, without it** | 44.2, 38.1, 38.7 | 65.0, 71.5, 65.6 |
| And Reno in place of BBR | 42.6, 38.3, 35.7 | |
| And each data thread confined to its own cores | 40.2, 37.3, 34.9 | |
| And no checksums of partial sums, which the tag covers | 37.2, 36.9, 35.1 | |
| And none of received results either | 38.7, 35.3, 38.1 | |
| And results opened in the cache, then streamed to memory | 37.8, 38.3, 39.6 | |
| And four threads, not eight | 48.4, 51.1, 45.6 | |
| And chunks of 128 KiB | 38.7, 36.8, 38.5 | |
| And chunks of 512 KiB | 38.9, 38.0, 40.5 | |
| And 1 MiB in flight, not 4 | 38.3, 37.3, 38.7 | |

On a second such machine, whose host was busier in the first two runs:

| | One worker each | Eight |
| --- | --- | --- |
| 0.4.0, with its copy | 171.8, 126.9, 120.6 | 250.8, 238.0, 216.1 |
| **Encrypted, without the copy** | 47.6, 47.7, 40.2 | 68.0, 69.8, 69.7 |
| And confined | 47.8, 45.1, 38.6 | |
| And confined, with no checksums of partial sums | 40.3, 45.6, 38.6 | 68.2, 73.4, 71.0 |
| And sixteen threads | 42.1, 39.9, 41.0 | |
| And threads that spin for 0.2 ms before they sleep | 44.1, 38.6, 38.4 | |

No switch was kept. On a quiet host the best gain about 4%, which is less than runs differ by, and those two gained nothing with
eight workers. That does not pay for a check less, or for spinning cores.

A profile says why. A step of 39 ms is about 8 of meeting and committing, and 31 of exchange. It takes 0.77 s of CPU, which is 24 ms of all 32 cores:

| The kernel's two copies | The cipher | Checksums | Sums | The rest, mostly TCP and waking threads |
| --- | --- | --- | --- | --- |
| 0.20 s | 0.14 | 0.08 | 0.06 | 0.29 |

So even a free cipher would save under a fifth. `pyaegis`'s wider AEGIS would save at most two thirds of that, and was not built in.

**Wrong guesses.** That the exchange would need tuning once it was encrypted. The interpreter's lock and the copy were nearly the whole loss.
And that checksums cost nothing beside a cipher: on the Xeon one runs at 10 GB/s, against AEGIS's 8.

## Tests

The old relay looked for a vector's plain bytes, and forged them so that the checksum held. No relay can find them now. In its place:

- A whole job's relay flips, swaps, repeats and cuts bytes within a small vector, a large one and the state.
- The forgery that keeps the checksum is made on a known record, for both readers. AEGIS lets the last block's bits be flipped at will, so only the tag stops it.
  Whole records are repeated, reordered, spliced and cut there too.
- A capture of every link must hold none of eight marks, and must not compress. On 0.4.0's links it shows seven.

With `open_record` made to ignore libsodium's verdict, 10 of 20 such tests failed. The others rest on more than the verdict: libsodium
zeroes what it refuses, and a chunk's checksum then fails.
