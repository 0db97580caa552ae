# A review does not correct a suspect's metrics (open)

**Found by** a review of the known limits.

**How it shows.** A bit flips in rank 1's state, and that rank logs the value. The review mends the state, and the job exits 0 with the right model. The ledger still has the wrong metric.

**Cause.** Metrics are committed before the next comparison of states, and a review compares only results and states.

**Why it is open.** No fix was built. Metrics may be timings, so a difference in a replay proves nothing. To replace them needs a new kind of entry, and could not reach loggers that have had the rows.

**Test.** An expected failure in `tests/open/test_faulty_hardware.py`.
