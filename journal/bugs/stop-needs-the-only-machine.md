# A stop saves nothing if the only other worker cannot start

It is what the fix of `waits-without-limit.md` had left. Before that, the stop never ended.

**How it showed.** On a job's one machine, a worker died and its successors hung before `join`. A stop waited for five doubling
deadlines, and exited 75 with no new checkpoint, though other workers had the state. No commit was lost, and the resume replayed.

**Cause.** A view takes whole machines, and a machine voted to close only when all its workers had.

**Fix.** After those deadlines, the workers that have the state get a view that only saves it, and their machines vote without the new ones.
The wait stays, since a worker that is merely slow lets the stop save the step before too, from which a resume can prove itself.

**Test.** `test_a_stop_saves_the_state_though_each_machine_has_a_worker_that_cannot_start`, in `tests/simulation/test_wait_stories.py`.

**A single worker.** 0.4.0 saved nothing if only one worker had the state, since `load_state` would have given it as the job's. The ledger now marks
such a checkpoint as unmatched (`../matched-passes.md`), so it is saved too. The same test covers that, and so does
`test_a_stop_leaves_the_replay_owed_and_nothing_hides_that` on real processes, which failed without it.
