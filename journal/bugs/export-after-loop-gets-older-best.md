# An export after the loop got an older "best"

**Found by** an independent test of the core.

**How it showed.** With no fault, rank 0 called `load_state(URL, "best")` after the loop, as the manual advises,
and got the model of twenty steps before in four runs of five. So did a host whose own coordinator lagged.

**Cause.** The loop ends once a majority has the finish. `load_state` read whichever copy of the history was at
hand, and the shared one follows a second later.

**Fix.** A worker notes its job's id, how many steps it has seen committed, and whether it has seen the finish. In
that process, `load_state` waits until a copy of that job's history has as much. After 15 s it raises `DataError`.
It does not wait for a step that is asked for by number, or for a backup of the job that had halted.

**Test.** `tests/postmortem/test_own_run.py`.

**Cost.** Up to a second or two for such a call. A copy that was taken of the running job never catches up, so the
job itself must load from that one by number.

**What failed.** Holding the finish back until the shared folder has it was rejected without a trial. It would mend
neither a call inside the loop nor a lagging coordinator.
