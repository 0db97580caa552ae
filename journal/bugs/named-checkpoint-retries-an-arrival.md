# A named checkpoint makes an arrival cost a retry

**Open.** It costs up to one step's compute, and no bit. Seed 481701 of `tests.promises.pool --unseeded` found it, by the rule `smooth`.

**How it shows.** A pool with `balance` and no sharded state took a machine in at step 25, as a follower. The pass of step 24 had called `job.checkpoint(name)`.
The others computed all of step 25. Then came a view with the reason `the step needs every rank`, and four of five workers began that step again.

**Cause**, from the log and the code. `CoverReview.follower_needed` ends the view if a checkpoint would pass a follower by, and here did so after the slots were computed.
0.4.0 has that function too. The manual says that such a checkpoint waits for every rank, but not that work is repeated.

**Test.** None, since the arrival must meet that one step. `smooth` is unchanged, so a sweep can fail this way again. The runs under `pytest` cannot: the one with spells has no `balance`.
