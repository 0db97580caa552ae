# A review did not correct a suspect's metrics

**Found by** a review of the known limits.

**How it showed.** A bit flipped in rank 1's state, and that rank logged the value. The review mended the state, and the job exited 0 with the right model. The ledger and the logger kept the wrong metric.

**Cause.** Metrics are committed before the next comparison of states, and a replay only adds names that a row lacks. They may be timings, so a difference in a replay proves nothing.

**Fix.** After a finding of a wrong state or piece, or a halt for states that differ, the next replay appends a `Relogged` for each pass since the last comparison. It replaces the row's metrics whole, so a name that only the wrong state caused goes too.
On three machines or more, a row goes to `job.on_metrics` only after the next comparison, and a run's end delivers the rest.

| Option | Verdict |
| --- | --- |
| The review's passes travel in the next commit's `late_metrics` | Not built. A review may end in a halt, or lose its leader or a machine, before any commit |
| A finding erases the rows in doubt | Not built. Older ledgers have findings, and nothing that fills those rows again |
| Every replay replaces the rows since the last comparison | Not built. A plain kill would change [timings that were true](replay-rewrites-metrics.md) |
| Hold rows back in every job | Not built. With fewer than three machines nobody is outvoted, and the job halts. Its resume replaces the rows, and delivers them again |

**Cost.** With a large state, loggers lag by up to 64 steps. A small one is compared at every step, and its rows come as before.

**Left.** A faulty machine that is lost before the next comparison is never found, so its rows stay. `samestep steps` shows a row in doubt until the review has come to it.

**Tests.** `tests/faults/test_suspects_metrics.py`, of which four failed before, and the simulator's scenario `relogging`.
