# A hung shared folder held a pool's new machine in silence

**Found by** [reading the waits](../waits.md).

**How it showed.** A machine that had no set of coordinators yet waited for the mount, with nothing in its log.

**Cause.** `own_set._find_set` read the folder on the main thread.

**Fix.** It reads on a thread. The machine names the folder after one time-out, and again each time that the wait has doubled. The wait has no limit, since a pool outlasts its folder.

**Test.** `tests/launcher/test_hung_pool_folder.py`, in which a named pipe stands for the file that hangs.
