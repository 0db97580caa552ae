# One machine on which the program hung held a pool still for good

**Found by** an independent test of pools.

**How it showed.** A newcomer's program blocked in its first step, or before `join` after it had taken a lost machine's place. Its worker was replaced again and again, with ever longer
deadlines, while sound machines stayed spares.

**Cause.** A missed deadline had no next party to try. Only under `balance`, and only before `join`, did such a machine give up its place.

**Fix.** Any job that can do without the machine leaves it out until the next commit: after two deadlines before `join`, or four in one step, or eight if the worker keeps at work.
Passes do not count, since their work may be one rank's alone. If the others then end that step with no miss, and in less time than the machine had, and that happens in two steps in a row, it is turned away,
in a pool or if it is a newcomer. One that never calls `join` only becomes a spare, since it may be merely slow to start.

**Tests.** `tests/simulation/test_hung_machine_stories.py`.

**Cost.** By default the job stands still for 15 minutes each time. A machine that is idle for that long in a step, where the others are not, is turned away though it might have ended it.
Outside a pool, an older machine stays as the last spare to be used.

**An attempt that failed.** Judging by the time of the step's last attempt alone turned away a sound machine, in a test of a step that is long on every machine.
