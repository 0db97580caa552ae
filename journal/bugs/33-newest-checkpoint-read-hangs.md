# A hung read of the only copy of a checkpoint hung the resume

**Found by** an independent test of the bugs that the journal and the manual had listed.

**How it showed.** Reads of the checkpoint of step 8 hung. After 45 deadlines the job still said "replaying step 8",
with a sound checkpoint of step 4 beside it.

**Cause.** The leader gave up on a slow donor only if another was quick. And all of an agent's file work shared
one thread, so any other read would have waited behind the hung one.

**Fix.** Each read has a thread of its own. After two deadlines the agent withdraws that file, and the job goes back
to an older one. If the read does end, the file is offered again, and reads get twice the time that it took. A file
whose read fails is likewise offered again, after pauses that double. Only a wrong digest withdraws one for good.

**Test.** `test_a_checkpoint_whose_read_hangs_gives_way_to_an_older_one`, in `tests/coordinator/test_disk_errors.py`.

**Cost.** A sound checkpoint that takes over two deadlines to read is read twice, beside an older one, and each
read holds a copy of the state. A longer `--deadline` avoids that.
