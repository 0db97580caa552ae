# A refused resume ended the job for good

**Found by.** An independent test of the operator's tools.

**How it showed.** A job that was stopped at step 10 of 20 was resumed with an argument that made it
`break` before the last update. That was refused with exit 4. The first command then said "finished
after 10 steps", and exited 0.

**Cause.** The leader records a `break` before the ranks' states are compared, and the history took
it as final at once, with the edited program as the proven one.

**Fix.** The history takes a `break` back if the run halts, or another program begins, before
`Finish` shows that the state was compared. It does the same if the run that broke then stops for a
wrong call, such as a second loop. Comparing before the entry was the other way, but the ranks vote
on a last state only once the ledger says where the job ends. Nothing new is stored, so a job that
an earlier release ended like this goes on, unless it has been run to that end since.

**Test.** `test_a_refused_resume_that_breaks_changes_nothing` and
`test_a_second_loop_after_a_break_does_not_end_the_job`, in `tests/interface/test_leaving.py`.

**Cost.** A job that is stopped by `--until` at the step of its `break` takes that `break` again
when it is resumed.
