# A refused resume erased a confirmed resize

**Found by** an independent test of the operator's tools.

**How it showed.** A job without `slots` was resized from one machine to two, and killed. After a resume with a wrong seed had exited 2,
the right command went on with one machine, and ended in another digest than without that refusal.

**Cause.** Every halt cleared the resize. So did the refused run's view, if it had another `--machines`.

**Fix.** A failure leaves the resize under which the job last committed a step. Only a stop or the end clears it.

**Test.** `test_a_failed_run_leaves_the_size_at_which_the_job_last_committed`, in `tests/interface/test_refused_resume.py`.

**Cost.** None.

**Other ways.** Keeping every resize through a failure would make a size that the program cannot run at fail each resume too.
