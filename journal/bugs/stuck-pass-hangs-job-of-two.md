# In a job of two, a pass that always blocks one rank is tried for ever (open in part)

**Found by** an independent test of the fix of `07-lone-survivor-drift.md`, which caused it. No release had it.

**How it shows.** With two workers, rank 0's own work in the pass of step 5 blocks whenever it is tried, as an upload to a dead server does. The rank is
replaced after three deadlines, and its successor must run that pass again. That one got 120 deadlines, the job went back to a checkpoint, and it all began
again with longer waits. Step 6 never commits. With three workers the pass is given up and logged, and the job finishes. Nothing is lost.

If that work got the rank killed instead, it ran 20 times, and the job exited 1.

**Cause.** The leader planned the replay for the survivor however often that pass had lost its rank. In that replay a new worker lags no other rank, so it is never late.

**Fix, for a kill.** After two more deaths in a replay of one pass, that pass is given up and logged, and the survivor's state is copied.
`test_a_pass_that_kills_every_new_worker_is_given_up_and_reported`, in `tests/simulation/test_survivor_stories.py`, shows it.

**Cost.** A change that the survivor made alone in that pass is then kept.

**What is left.** A pass that blocks, for which no fix has been tried. A rank that is replaced for silence sends the job back to a checkpoint, so that its pass runs again.
It has an expected failure in `tests/open/test_stalls.py`. A kill in a replay of several passes still stops the job: see `../lone-survivor.md`.
