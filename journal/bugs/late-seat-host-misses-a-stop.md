# A host with a seat that has just missed a stop waits ten minutes (open)

**Found by** the work on [`slow-host-misses-a-stop`](slow-host-misses-a-stop.md).

**How it shows.** The other two have stopped the job. The third waits for a next launch and then exits 69, though the shared folder has the stop.

**Cause.** It looks there only while no coordinator answers, and its own always does.

**A failed attempt.** It was let go with 75 if its ledger lacked that run's end, and no other host answered. That [blocked a resume](first-host-back-exits-and-resume-hangs.md), and was taken back.
A late host and the first one back have the same disk and see the same folder, and the next run may need the seat. With no shared folder, no host can tell the two apart either.

**Test.** `test_a_host_with_a_seat_that_has_just_missed_a_stop_exits_with_its_code`, an expected failure.
