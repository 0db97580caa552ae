# One flipped bit in a frame's length hung the job

**Found by** an independent test of the data path and the guards.

**How it showed.** A frame between two agents claimed 8 MiB more than it had. No step committed again, and no link was blamed.

**Cause.** The checksum could be checked only once the whole message had come. The reader took every later frame for part of that message, and the kernel's acknowledgements made the link look sound.

**Fix.** The header of a [sealed frame](../sealed-frames.md) has a code of its lengths, which is checked before anything is waited for. The link is then closed, as for any other damage.

**Test.** `test_every_flipped_bit_is_refused_without_a_wait_for_more_bytes`.

**Cost.** One of the seal's two codes.
