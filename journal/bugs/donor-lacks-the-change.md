# A change that only the lost rank had just made (fixed in part)

**How it showed.** One rank alone changes a variable that its step function reads, and its worker is killed before the next search. The new worker
computed without the change. With `state=None`, any rank's change could be missed.

**Cause.** [The donor's search](step-function-reads-carried-data.md) sees only the donor's data, and the lost rank's came seldom.

**Fix.** [Each pass is watched](../watching-the-pass.md), and the next commit has the finding. A job with `state=None` goes back like any other.

**What is left, and why.** The worker dies after the first such change, and before the next step is committed. Take two programs, of which one makes that change and one does not.
If the worker dies within that pass, every other process has seen the same bytes from both. So whatever the job does for the first, it does for every program: it must run the pass again,
which needs the state before it, and so a checkpoint. That is `--recover origin`, or a replay at every fault. Such a step function depends on the rank, which the third rule forbids.

**Tests.** `tests/interface/test_data_that_is_read.py`. `tests/open/test_late_data.py` is expected to fail.
