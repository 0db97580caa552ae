# A coordinator that had sat a start out never entered the later epoch

**Found by** an independent test of this round's epochs. No release had it.

**How it showed.** Coordinators were started by hand as a, b and d after a replacement, then as a, b and e, and then as a, b and d again. None ever led.

**Cause.** d was still a voter of the old set, and a voter left it for no later epoch, so that a stray start could not harm a running job.

**Fix.** It leaves once a majority of its own set is in a later epoch, since that set can then elect nobody. It loses its vote, as at any new epoch.

**Test.** `test_a_coordinator_that_sat_a_start_out_enters_the_later_epoch`, in `tests/faults/test_moved_seats.py`.
