# A job that had finished exited 3

**Found by** the simulator, in one of 1,000 new seeds of `alone`. It has not been shown on real processes.

**How it showed.** The ledger had the job's finish. One machine's workers exited, the other machine died, and the
job halted with "ranks 0-2 left the loop, while the others went on".

**Cause.** The dead machine's last heartbeat, from a slow last checkpoint, said that it was idle. With the other's,
that made a stall of all machines, in which a rank that has exited counts as a mismatch.

**Fix.** No stall is diagnosed after the finish. The silent machine is then timed out as usual.

**Test.** `report_a_stall_after_the_finish`, in `tests/simulation/test_former_seeds.py`.

**Cost.** None.
