# A host with no leader outlived SIGTERM

**Found by** an independent test of relaunched hosts, once.

**How it showed.** `samestep launch` was still there nine minutes after SIGTERM.

**Cause.** SIGTERM only asked the leader for a stop. With no leader, a host left after its ten minutes alone, and never if it reached any coordinator.

**Fix.** A launcher that is stopping gives up after a deadline without a leader, or three machine time-outs if that is longer.
It exits 69, since 75 would say that there is a checkpoint. No commit is lost.

**Test.** `test_sigterm_ends_a_host_that_has_no_leader`, in `tests/launcher/test_farewells.py`.

**Cost.** If a leader comes later, the other hosts have not heard of the stop, and treat this one as lost.
