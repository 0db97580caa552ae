# A named checkpoint makes an arrival cost a retry

**Open.** It costs up to one step's compute, and no bit. Seed 481701 of `tests.promises.pool --unseeded` found it, by the rule `smooth`.

**How it shows.** A pool with `balance` and no sharded state took a machine in at step 25, as a follower. The pass of step 24 had called `job.checkpoint(name)`.
The others computed all of step 25. Then came a view with the reason `the step needs every rank`, and four of five workers began that step again.

**Cause**, from the log and the code. `CoverReview.follower_needed` ends the view if a checkpoint would pass a follower by, and here did so after the slots were computed.
0.4.0 has that function too. The manual says that such a checkpoint waits for every rank, but not that work is repeated.

**Why it is open.** A name first reaches the leader at the step's end. By then the follower's slots have been computed by the others, and the new view deals them out again.
A fix needs either a message at the pass's end, or a follower that votes on its state alone. Neither was tried.

**Test.** `test_no_slot_is_computed_twice_while_a_new_machine_catches_up` is expected to fail with a name, and passes without. It is a story that holds the follower. Two of its four slots are computed twice.
`smooth` is unchanged, so a sweep can fail this way again. The runs under `pytest` cannot: the one with spells has no `balance`.
