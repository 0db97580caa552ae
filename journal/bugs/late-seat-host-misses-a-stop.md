# A host with a seat that has just missed a stop waits ten minutes (open)

**Found by** the work on [`slow-host-misses-a-stop`](slow-host-misses-a-stop.md).

**How it shows.** The other two have stopped the job. The third waits for a next launch for ten minutes, though the shared folder has the stop.

**Cause.** It looks there only while no coordinator answers, and its own always does.

**A failed attempt.** It was let go with 75 if its ledger lacked that run's end, and no other host answered. That [blocked a resume](first-host-back-exits-and-resume-hangs.md), and was taken back.
A late host and the first one back have the same disk and see the same folder, and the next run may need the seat. With no shared folder, no host can tell the two apart either.

**Narrowed.** After that wait it exited 69. It now exits 75, if it was launched within three time-outs of the stop and no other host answers.
The wait itself cannot go: whatever limit sends the late host away sends the early one away too, and then all others wait.

**Tests.** `tests/launcher/test_late_seats.py` has the code. The wait is an expected failure, in `tests/open/test_late_hosts.py`.

**A regression that CI found.** A host that was about to start over with other seats took that for the end of its wait, and exited 75. `test_a_new_first_host_that_comes_early_does_not_lock_the_job_out` met it under load.
