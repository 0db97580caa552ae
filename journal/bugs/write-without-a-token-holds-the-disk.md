# A write that waited for the run's token held the agent's disk thread

**Found by** [reading the waits](../waits.md).

**How it showed.** An agent may take part before its shared folder has answered, and writes nothing until then. By reading, if the job ended first, the agent waited out two deadlines for that thread, and the work behind it was never done, such as putting the program's former files back.

**Cause.** `BackgroundDisk._make_claims` waited on the one thread that does all the disk's work.

**Fix.** That thread puts such work aside, in order, and does it once the token is found. To queue it again from the event loop was the other option, and would let a later write pass an earlier one.

**Test.** `test_a_save_that_waits_for_the_runs_token_holds_up_no_other_work`, in `tests/cli/test_folders.py`.
