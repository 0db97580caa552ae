# One machine on which the program failed ended a whole pool

**Found by** the simulator's `lasting`, and then shown on real processes by a design review.

**How it showed.** A worker died, and each new one on that machine raised before `join`, as with a lost mount. After three, the two sound machines exited 1 too.

**Cause.** `newcomers.py` turned an older machine away only if its workers were killed.

**The rule.** A failure belongs to its machine, until a second machine repeats it. In a pool that can do without the machine, any failure that would exit 1 turns it away, unless another machine's program has failed since the last commit.

| Case | What happens | Why |
| --- | --- | --- |
| The program crashes on all ranks | Exit 1, with no machine turned away | Each heartbeat says whether its program has crashed |
| It crashes on one rank or record, on any machine | Exit 1, after one more machine's three tries | The price of the rule |
| It fails in a pass | The machine is first left out of a view, and only then turned away | Only its heartbeat tells the roll call that the pass must run again. Turned away at once, it would take that along, and the pool would go on without the pass |
| It fails in a callback for metrics, or after the loop | Exit 1, as before | Steps go on beside a callback, so one bug would turn away machine after machine. A smaller pool would never run a higher rank's end |

**What failed.** At first only the leader remembered the first failure. But a pool's first machine has both rank 0 and the leader, and takes the leader along when it is turned away.
In an independent test, one bad record so cost three of four machines, and 17 views, before the job failed. Each view now records that failure.

**Tests.** `test_a_pool_goes_on_without_a_machine_whose_program_no_longer_starts` in `tests/simulation/test_pool_seeds.py`, and the stories of failed passes and of a new leader in `test_hung_machine_stories.py`.
