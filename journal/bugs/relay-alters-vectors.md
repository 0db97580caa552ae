# Whoever could alter traffic could change a sum or a copy of the state

**Found by** reading the fix for [added frames](relay-adds-frames.md), and then shown on a job whose machines spoke through a relay.

**How it showed.** The relay exchanged two words of a vector. The job exited 0 with a wrong model, for a small vector and for a large one.
With two words of the first state exchanged, the two ranks of a job of one step ended with different models.

**Cause.** Messages bore a keyed code, but the bytes of vectors and states only a checksum. That is a sum of `mix(word + position * GOLDEN)`,
so two words can change places, each corrected by `GOLDEN`, and leave it the same. It is worth nothing against intent, even inside a sealed message.

**Fix.** Every payload on a network has an AES-GMAC, made by `Seal.payload_code` with `cryptography`. The key belongs to one direction of one connection,
and the nonce has the payload's number there, so no nonce is used twice under a key.

- A link makes each code as its payload leaves. The first form made it in `send`, where a donor would have hashed its whole state in one turn of the loop that sends heartbeats.
- A data thread takes the interpreter's lock for that one call, and holds no other lock meanwhile. Its code covers the chunk's header and the bytes as they travel, so nothing forged is expanded.
- A header is acted on before its code can be checked. One that gave its sender as -1 passed for the parent of a chunk that has none, and so could write into a finished
  result and then withhold its last byte. `fits` refuses it. Any other forged header can only fail or stall the attempt.

**Options.** The rate is that of one core on 256 KiB in its cache. The steps are sums of 64 MiB on four machines of one worker, over loopback on
an idle host, as the median of three runs' median. Each row with steps was built.

| Code | GB/s | ms a step, on 4 cores | On 32 | Verdict |
| --- | --- | --- | --- | --- |
| None | | 91 | 51 | The bug |
| A call that returns zeros | | 107 | 77 | What the interpreter's lock costs |
| `AESGCM.encrypt` with no plain text | 13.8 | 134 | 134 | Chosen |
| The same through `Cipher` | | 157 | 175 | Four calls for each chunk |
| Keyed `blake3` | 5.0 | 168 | 137 | No faster, and also a new dependency |
| HMAC-SHA256 from `hmac` | 1.2 | 245 | 149 | No dependency, but small machines lack the cores |
| Keyed BLAKE2b from `hashlib` | 0.6 | | | Slower still |
| OpenSSL, linked to the data threads | | | | Not built. It needs no lock, but every install would need its headers |
| Keyed digests of the results, in the votes | | | | Not built. All machines agree on a result whose input was forged, and a body reads results before the vote |
| The checksum with a secret offset | | | | Not built. It would be cryptography of our own |

**Tests.** `tests/faults/test_relays.py` runs those three jobs. `test_a_header_cannot_place_its_bytes_in_a_result_that_the_receiver_computes` and
`test_a_queue_of_payloads_gets_its_codes_only_as_it_leaves` cover the two details.

**Cost.** A new dependency, which only agents load, and 16 bytes for each payload. The table has the time: about 0.2 s of a core for each GB sent or received, and
a machine now moves at most about 750 MB/s each way. The 64 machines of the manual received 325 MB/s, and were not measured again. Sums of 4 KiB on eight machines
took 4.3 ms, against 4.4. One machine sends nothing, so it pays nothing. A damaged small vector or piece of a state now closes its connection, as a damaged message does.

An independent test ran 16 jobs through a proxy that swapped, repeated, reflected and forged chunks, and found no wrong bit. It found two more costs. Such damage is logged as a
closed connection. And a last state that is damaged on its way to a spare is sent again only after two machine time-outs.

**Since.** [Encryption](../encryption.md) has replaced these codes and their tests, and takes no interpreter's lock.
