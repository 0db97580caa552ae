# An unsharded pool does not grow during a replay

Open. It costs time, and no bit. **Found by** [the bad hour](../churn.md).

**How it shows.** A machine that comes during a replay stays a spare until the replay ends, or until another machine is lost.

**Cause.** Only a sharded pool, or [one with `balance`](../entrants.md), can take a machine in without holding up a step.

**Why it is open.** No promise says when a machine is taken in, so no fix was tried. A newcomer in a replay also has no witness, so its other bits would be harder to blame.

**Test.** An expected failure in `tests/open/test_pool_gaps.py`.
