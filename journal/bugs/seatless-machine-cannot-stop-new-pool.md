# A machine with no seat could not stop a pool that had not begun

**Found by** an independent test of the operator's tools.

**How it showed.** `stop --dir` exited 2 with "holds no run", and the pool stayed up.

**Cause.** A folder knew its job by the job's id or by a coordinator of its own, and had neither. Nor would it have had a history from which to read the halt.

**Fix.** Until the job has an id, the folder's agent shows it too. Such a `stop` stays connected, and so hears the halt from the leader.

**Test.** `test_a_machine_with_no_seat_stops_a_pool_that_has_not_begun`.

**Cost.** Two more questions to the leader.
