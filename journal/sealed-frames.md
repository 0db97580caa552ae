# What a connection gets without the secret

A connection used to prove the secret once, and then trusted every byte. Three small mechanisms in
`transport/` now cover strangers, relays and damaged lengths.

## Frames are sealed

This was 0.4.0's way. [Encryption](encryption.md) has since replaced these codes.

The handshake derives one key for each direction. A frame's header holds its lengths and an 8-byte
code of them, and a 16-byte code of the whole follows its message. Both cover the frame's number.

| Option | One code of 60 B | Of 1 MiB | Verdict |
| --- | --- | --- | --- |
| Keyed BLAKE2b, from `hashlib` | 0.7 µs | 1.2 ms | Chosen, since nearly all frames are small |
| HMAC-SHA256 | 3.3 µs | 1.0 ms | Slower where it matters |
| TLS with a shared key | | | Python has it only from 3.13, and the data threads take over the bare socket |
| One code, after the message | | | A damaged length would still be waited for |

To seal and parse a frame of 100 bytes takes 11 µs, against 3 µs to parse it bare, on a busy machine.
It grows by 16 bytes. A frame that goes to many peers is still encoded once, and sealed for each.

Payloads, and the data threads' chunks, have [a faster code of their own](bugs/relay-alters-vectors.md).

A worker's Unix socket is not sealed. Nobody else can reach it.

## The caller proves itself first

The listener sends only its challenge until the caller's proof is right. A wrong one is answered with
zeros, so that the caller can still name the cause. That costs each connection one more round trip.

One end must go first. So whoever listens at a dead process's address, or reads the traffic, gets a
proof to test guesses against. Only a password-authenticated key exchange avoids that. The standard
library has none, and a random secret needs none.

## The lobby

Unproved connections get an eighth of the descriptors, at most 4,096, and ten seconds each.

| When it is full | Verdict |
| --- | --- |
| Refuse or hold back newcomers | Idle strangers would shut the job's own processes out for ten seconds at a time |
| Close the oldest at once | When many machines dial together, they would push each other out, and sound links would be blamed |
| Close the oldest once it has had 0.5 s | Chosen. Newcomers wait in the kernel's queue, which takes no descriptor |

Before a connection is closed, what it has sent is read, so a listener that was paused blames nobody.
