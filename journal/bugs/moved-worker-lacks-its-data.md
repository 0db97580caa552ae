# A worker took rank 0 without that rank's data (fixed before any release)

**How it showed.** Seeds 1600 and 1603 of the simulator's `keepers`, the first time that it knew them: "rank 0 has 0 of 3 rows". A real job would have exited 0 without those rows.

**Cause.** The job had just been restored, and rank 0's machine was lost before the next step. The leader rightly went back to the same checkpoint.
But an agent keeps a worker that is already at a view's first step, and this one had taken another rank's data from the file.

**Fix.** A view that starts from a checkpoint replaces each worker whose rank changes. An agent cannot tell at that point whether the job carries data, so this holds for every job.

**Test.** `tests/simulation/test_keeper_stories.py`, seen to fail. It was not tried on real processes.
