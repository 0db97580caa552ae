# A refused start forgot the seats

**Found by** an independent test of moved seats.

**How it showed.** After a launch with another `--port` was refused, so was the command that had resumed the job before.

**Cause.** Each host erased its set before any leader had accepted the start.

**Fix.** A new epoch is stored only with a leader's log, and the note is written only once a leader has answered.

**Test.** `test_a_refused_start_keeps_the_seats`, in `tests/faults/test_moved_seats.py`. It fails on 0.5.0.
