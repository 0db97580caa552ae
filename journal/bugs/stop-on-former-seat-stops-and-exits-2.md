# `stop` on a host that had lost its seat stopped the job, and exited 2

**Found by** an independent test of moved seats.

**How it showed.** In four runs of six, the command said that the host's ledger was outdated.

**Cause.** Once that host's launcher had left, the command read the result from its folder, which has no current ledger.

**Fix.** On such a folder it stays connected to the coordinators, which tell it of the halt.

**Test.** `test_a_stop_through_a_host_that_has_lost_its_seat_sees_the_end`, in `tests/faults/test_moved_seats.py`. It fails on 0.5.0.
