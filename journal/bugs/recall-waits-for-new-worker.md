# A worker that is killed during a recall is waited for before it has called `join` (open)

**Found by** an independent test of `balance`.

**How it shows.** An overdue checkpoint recalls a follower that is in a long pass. Another rank is then killed, and its successor
is slow to start. Once the pass has ended, nothing is committed for a deadline and 10 s more. Nothing is lost.

**Cause.** A view that begins at the recalled step relieves only the machines that are known to have no state, and the one that
this very view puts behind is not yet among them. The followers are not chosen again when it is (`protocol/leader/cover.py`).

**Not fixed.** No fix has been tried.

**Test.** An expected failure in `tests/open/test_stalls.py`.
