# A stop never ended if no worker had the latest state and new ones hung before `join`

**Found by** an independent test of the fix of `waits-without-limit.md`.

**How it showed.** All workers were killed, and all their successors hung before `join`, or one of a machine's did. A stop had not ended
after 3,000 deadlines. Nor did it if all hung at the job's start. SIGINT ended the job, and no commit was lost.

**Cause.** A stop gives up after five deadlines that a machine has missed before `join`. If all ranks hang, none lags, and their silence
was not counted. If one hangs, its machine was passed over, since its other workers held an older state, which they had just restored.

**Fix.** A silence of all ranks counts as those five if no worker has a state. A stop also counts a machine with an older state, if no worker has
the latest. And once a stop is asked for, a run's first workers get the 30 deadlines that the manual names, where they had 900 if all were silent.
As in any silence, workers that compute, read or write get ten times as long.

**Tests.** `test_a_stop_ends_though_all_have_died_and_successors_cannot_start` and `test_a_stop_waits_thirty_deadlines_if_all_of_a_runs_first_workers_hang`,
in `tests/simulation/test_wait_stories.py`. On real processes, with `--deadline 0.5`, the stop after the kills took 27 s.

**Cost.** Such a stop saves no checkpoint, so the resume runs the replay that the stop gave up.

**A limit.** An agent whose heartbeat is a whole deadline late takes itself for paused, and counts the silence from then. With `--deadline 0.05`
on a loaded machine that happens every few seconds, and the same stop took 87 s.
