# A numbered `.npy` shard of zeros was refused as a mask

**Found by** `test_every_format_reads_as_it_does_on_a_disk`, after the fix of `zero-and-half-masks-read-as-tokens`. No release had it.

**Cause.** Any file of zeros alone counted as a mask.

**Fix.** It is a shard if its name differs from another's only by a number, it has a header, and no file of tokens has
its size, as the one that it masked would. `--as-is` takes any file of zeros.

**Test.** `test_zeros_are_a_shard_if_so_named_and_of_their_own_size` in `tests/data/test_not_tokens.py`.

**Cost.** Such a shard is sampled twice.
