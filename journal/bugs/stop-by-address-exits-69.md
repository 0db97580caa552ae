# `stop --coordinators` stopped the job, and then sometimes exited 69

**Found by** an independent test of the operator's tools.

**How it showed.** In 3 stops of 30 under `run`, it waited out its time-out and said "no leader answered".

**Cause.** The coordinators exited between two polls.

**Fix.** `stop` keeps its connections, and [the leader tells it](watch-misses-the-end.md).

**Test.** `test_a_stop_by_addresses_returns_though_the_coordinators_are_gone`, in `tests/launcher/test_ends.py`.

**Cost.** None.
