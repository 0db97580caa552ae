# A read that hung in the former shared folder held a move for ever

**Found by** an independent test of saved state.

**How it showed.** After 70 deadlines the resume still said "no leader answered".

**Cause.** The copy ran on one thread, with no limit.

**Fix.** A read that gives nothing for 15 s ends the resume with exit 2, and names the checkpoint. A listing that hangs is passed over, as one that fails is. Writes to the new folder are not timed.

**Test.** `test_a_read_that_hangs_is_named`.

**Cost.** A disk that stands still for 15 s costs a second try.
