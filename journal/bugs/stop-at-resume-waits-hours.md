# A stop waited for 118 deadlines if a worker hung before `join` at a resume

**Found by** an independent test of the fixes for exits and waits. No release had it.

**How it showed.** With the default deadline, `stop` would have taken two hours, with nothing to save.

**Cause.** A stop gave up after five missed deadlines, and at a run's start the first two are 30 times as long.

**Fix.** If the run has taken no step, the first miss ends the stop.

**Test.** `test_a_stop_waits_only_once_for_a_runs_first_workers`, in `tests/simulation/test_wait_stories.py`.

**Cost.** That stop still waits for 30 deadlines, since the program may be preparing data.
