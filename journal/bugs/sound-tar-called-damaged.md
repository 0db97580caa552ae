# Sound tar files were refused as damaged

**Found by.** an independent test of the fix of `tar-hole`, which had caused it. No release had it.

**How it showed.** Shards written with `tar -b 100`, or joined by `tar -A`, were refused with no way
out.

**Cause.** Their closing zeros exceeded the known record sizes.

**Fix.** The usual decimal blocking factors are known too. Any longer run of zeros gets a message of
its own, with the `truncate` command that makes a sound file pass.

**Test.** `test_a_tar_may_be_filled_up_to_whole_records` and
`test_the_advice_for_a_tar_with_much_padding_works`, in `tests/data/test_every_byte.py`.

**Cost.** A file from `tar -A` passes only if its length happens to be a multiple of such a record.
Its zeros cannot be told from a tail that never arrived, so the others are refused on purpose.

**Still open, and why.** Five small shards joined one at a time by GNU tar make 20,480 bytes: 5,120
of members, and then zeros. A shard of 19 such members whose bytes after the fifth never arrived is
the same file, byte for byte. A tar records neither its length nor a count of members, so whatever
accepts the first drops 14 records of the second in silence.
`test_a_lost_tail_with_the_bytes_of_joined_shards_is_refused` builds both, and
`test_shards_that_tar_has_joined_are_indexed` is the expected failure.

GNU tar 1.34 confirms this: the two files that it writes are equal once the tail is zeroed. `tar -A` copies the second archive with
its padding and then fills a record, and leaves no mark. In 15 joins of shards of three sizes, 7,680 to 20,480 bytes followed the
last member, all of them zeros. To allow that many would nearly double the tail that can be lost unseen.

**A way in.** `truncate` needs write access and cannot mend a packed file. So the refusal now names `tar -A`, counts the
file's samples, and offers `--as-is`, which allows padding of any length and still refuses a cut or other bytes after the end.
`test_joined_shards_are_taken_as_they_are_on_request` shows it. By default the file is still refused, for the reason above.
