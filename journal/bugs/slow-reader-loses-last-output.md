# A job exited 0 without its last output, if the pipe's reader had paused

**Found by** an independent test of plain use, as with `| less`.

**How it showed.** The reader began 20 s late, with a deadline of 3 s. It got 7 of 40 rows, no result and no remark.

**Cause.** [The text that is kept for a stalled reader](stalled-output-freezes-job-rest.md) lay in the agent, and ended with it.

| Option | Verdict |
| --- | --- |
| The agent waits for the reader | The launcher holds the folder while its agents live, so `stop` would wait for the reader too |
| A process that outlives the launcher | A container ends with its first process, and the closing line would come first |
| The agent hands the text to the launcher, in a memory file | Chosen |

**Fix.** `system/unread.py`. The launcher writes that text out once the folder is free, before its closing line. An agent with no launcher does so itself, at its very end.
A blocked write hides how much the reader has had, so the agent now writes at most `PIPE_BUF` bytes at a time, in whole lines, and only when there is room.

**Test.** `test_a_reader_that_comes_after_the_jobs_end_gets_all_its_output`, in `tests/launcher/test_output.py`.

**Cost.** Lines of over 4 KiB from two agents of one launcher can mix. Text that is kept is still lost at Ctrl-C, or if its agent is killed.
