# Long work on every rank was taken for a hang (open for work that sleeps)

**Found by** reading the fix of `31-every-rank-hangs` against the promise that a run without faults restarts nothing.

**How it showed.** A pass that computed for over 30 deadlines on every rank was killed and run again.

**Cause.** Silence was the only evidence.

**Fix.** Once a machine has been silent for a deadline, its agent reads the CPU time and the bytes read and written of each
worker's process group, so children count (`system/effort.py`). Work is 5% of a core or 100 kB a second. The 30 deadlines count from the last
sign of work. A hang can spin, as a wait for a GPU does, so work gets 300 deadlines at most, and that doubles too. The handlers of a failed
pass get ten times as long by the same rule.

**What stays open.** `time.sleep(3600)` and a wait for a reply that never comes look the same for their first hour, and so do a long
computation and an endless one. Any limit restarts some correct program, and with none a hang is never ended. The bits are the same either
way, and `job.unhurried()` settles it.

For transfers on sockets, see `socket-upload-not-at-work`.

**Tests.** `test_silent_work_is_not_taken_for_a_hang`, in `tests/faults/test_waits.py`, and `tests/protocol/test_deadlines.py`.
The rest is an expected failure in `tests/open/test_repeats.py`.

**Cost.** If every rank hangs and one spins, the job loses five hours by default, where it lost half an hour. `status` names the ranks after a minute.
