# A change that only the lost rank had just made (open)

**How it shows.** One rank alone changes a variable that its step function reads, and its worker is killed before the next search. The new worker
computes without the change.

**Cause.** [The donor's search](step-function-reads-carried-data.md) sees only the donor's data. No other process ever knew of the change, so only a search
after every pass, or a replay at every fault, could mend it. A job with `state=None` can miss any rank's change, since it has no checkpoint to go back to.

**Test.** `tests/open/test_late_data.py` is expected to fail.
