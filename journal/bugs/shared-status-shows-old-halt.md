# `status` on a shared folder showed the old halt during a resume

**Found by** an independent test of the operator's tools.

**How it shows.** From the start of a resume until its first new commit, `status` on the shared folder says `stopped`. `stop` there exits 2, as it should.

**Cause.** Nothing is written to the folder for a run that has taken the job no further, so that a refused resume changes nothing there.

**Not built.** Two ways were reasoned about. The folder's lock shows that coordinators are up, but they also are just after a stop, and for good if they were started
by hand, so `stopped` would turn into `interrupted` where it is true. Writing the resume's first view would bring back what the rule above prevents.

**Fix.** The name of [the run's token](../runs.md) has its number. A folder with a token of a later run than its history's reads as `interrupted`. A refused resume removes its token.

**Test.** `test_the_shared_folder_of_a_job_that_is_resuming_does_not_read_as_stopped`, in `tests/launcher/test_shared_folder.py`.

**Cost.** One more listing for such a `status`.
