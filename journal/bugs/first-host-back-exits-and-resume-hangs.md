# After a reboot, the first host back exited 75, and the others waited for it

**Found by** an independent test of [an attempted fix](late-seat-host-misses-a-stop.md). No release had it.

**How it showed.** That host had missed the stop, and came back 35 s before the others. They then made no step.

**Cause.** The fix let a host with a seat leave, and after a reboot an election needs all seats.

**Fix.** It was taken back.

**Test.** That bug's strict expected failure fails if such a host leaves early again.

**Cost.** That bug is open again.
