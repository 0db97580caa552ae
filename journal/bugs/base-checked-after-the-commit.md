# A difference's base was checked only after the commit

**How it showed.** It was known from the design, and a test then showed it. Bits of an owner's weights flip after the ranks' digests are taken, and before its trials.
The step is committed with differences from those weights. The other workers then fail their checks and end, and the one that is left to give the weights is the faulty one.

**Cause.** The ranks' digests show that their weights were equal when the step function returned. Nothing showed that a trial had read the same weights.

| Option | |
| --- | --- |
| Every agent compares each base with its own workers' | A mismatch does not say who is wrong, so the leader would need another kind of dispute. The worker would need a second pass, or to send every piece's digest |
| **The owner compares its copy with what it has digested** | A tensor's digest is the sum of its segments', so one pass gives both. The check costs 0.15 ms for each owned piece |

**Fix.** `Weights.digests` keeps each segment's digest until the run ends. A trial whose base differs says so and ends its worker, before the vote. The step is computed again, and a new worker fetches the weights.
The leader's comparison of the digests then covers every base. The check after the commit stays, for a worker's own faults.

**Test.** `test_no_difference_from_a_wrong_base_is_committed` in `tests/faults/test_sharded.py`. It also runs with the check taken out, as a planted bug, and must then see the wrong base committed.
The bug is planted there and not in the simulator, whose workers have no weights and do not run this code.
