# A stop saves nothing if the only machine with the state has a worker that cannot start (open)

It is what the fix of `waits-without-limit.md` has left. Before that, the stop never ended.

**How it shows.** On a job's one machine, a worker dies and its successors hang before `join`. A stop waits for five doubling
deadlines, and exits 75 with no new checkpoint, though another worker has the state. No commit is lost, and the resume replays.

**Cause.** A view takes whole machines, and a machine votes to close only when all its workers have.

**Not fixed.** No fix has been tried. The machine could vote without a worker that has no state, as it does under `balance` in an ordinary step.

**Test.** An expected failure in `tests/open/test_stalls.py`.
