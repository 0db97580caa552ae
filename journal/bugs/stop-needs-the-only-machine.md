# A stop saves nothing if the only other worker cannot start (open for a lone survivor)

It is what the fix of `waits-without-limit.md` had left. Before that, the stop never ended.

**How it showed.** On a job's one machine, a worker died and its successors hung before `join`. A stop waited for five doubling
deadlines, and exited 75 with no new checkpoint, though other workers had the state. No commit was lost, and the resume replayed.

**Cause.** A view takes whole machines, and a machine voted to close only when all its workers had.

**Fix.** After those deadlines, the workers that have the state get a view that only saves it, and their machines vote without the new ones.
The wait stays, since a worker that is merely slow lets the stop save the step before too, from which a resume can prove itself.

**Test.** `test_a_stop_saves_the_state_though_each_machine_has_a_worker_that_cannot_start`, in `tests/simulation/test_wait_stories.py`.

**What is left.** If a single worker has the state, nothing is saved. No other state exists to compare it with, and `load_state` would give
it as the job's, which is `07-lone-survivor-drift`. Saving the older state of its recording was weighed, and not built.
The expected failure is in `tests/open/test_stalls.py`.
