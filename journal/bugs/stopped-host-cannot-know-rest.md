# `stop` on a dropped host exited 0 while the job went on

**Found by** the list of what [an earlier fix](stopped-host-cannot-know.md) had left.

**How it showed.** A job with no shared folder stopped, and resumed on another port without one host. `stop` on that host's folder printed the old halt and exited 0.

**Cause.** That folder is the same, to the byte, whether or not the others have resumed.

**Fix.** `stop` exits 2 on such a folder unless the job has finished or a launcher runs there. It says what the host last saw. `status` still shows that ledger's last state.

**Test.** `test_a_dropped_host_does_not_say_that_it_has_stopped_the_job`, in `tests/faults/test_moved_seats.py`. It fails on 0.5.0.

**Cost.** A second `stop --dir` of a stopped job that has several hosts and no shared folder exits 2 too.
