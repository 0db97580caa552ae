# In a job of two, a pass that always blocked one rank was tried for ever

**Found by** an independent test of the fix of `07-lone-survivor-drift.md`, which had caused it. No release had it.

**How it showed.** With two workers, rank 0's own work in the pass of step 5 blocked whenever it was tried, as an upload to a dead server does. Its successor
had to run that pass again, and got 120 deadlines. The job then went back to a checkpoint, and it all began again with longer waits. If that work
got the rank killed instead, it ran 20 times, and the job exited 1. With three workers the pass was given up, and the job finished.

**Cause.** The leader planned the replay for the survivor however often that pass had lost its rank, and in that replay no new worker counted as late.

**Fix.** The last pass has the usual deadlines. If it costs a second worker, it is given up and logged, and the survivor's state is copied.

**What failed.** The first fix gave up only after two more deaths, and only a replay of one pass. It left the hang.

**Test.** The stories of a pass that is given up, in `tests/simulation/test_survivor_stories.py`.

**Cost.** That state is copied uncompared, so a change that the survivor made alone since the last comparison is kept.

**Since then.** That cost was a wrong answer, so `../matched-passes.md` gives no pass up. The job exits 1 and names the pass,
which `test_a_pass_that_only_one_rank_can_end_fails_the_job` checks.
