# A hole in a tar shard was taken for its end

**Found by.** an independent test of the data connectors.

**How it showed.** A shard of 400 samples with 4 MiB of zeros in it gave 82 records, with exit 0.

**Cause.** `tarfile` ends at the first zeroed header. The check that nothing follows read only the
next 1 MiB.

**Fix.** Everything after the end is accounted for. It must be zeros, and no more than the two
closing blocks and one record of a blocking size that divides the file's length. That also catches a
shard whose whole tail is zeros, and one that is nothing but zeros. Reading on to the file's end
would have passed both.

**Test.** `test_a_hole_in_a_tar_is_not_its_end` and `test_a_tar_may_be_filled_up_to_whole_records`,
in `tests/data/test_every_byte.py`.

**Cost.** Unusual padding is refused: see `sound-tar-called-damaged`. A hole that lies within one member, or within what could be padding, still cannot be
seen.
