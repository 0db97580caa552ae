# `stop` on a departed machine's folder does not return (open)

**Found by** an independent test of the commands. 0.5.0 has it too.

**How it shows.** A pool's coordinators run elsewhere. `stop --dir` on the folder of a machine that was drained or killed stops the job, and then waits for good. Nothing is lost.

**Cause.** It waits for the folder to be free. The folder's note still says that it is launched, and no launcher is left to change that.

**Why it is open.** No fix was built. Going by the lock alone would return too early on a login node, which cannot see another host's lock.

**Test.** An expected failure in `tests/open/test_stops_from_leavers.py`.
