# An agent that was killed while the shared folder hung did not come back

**Found by** a run of the earlier rounds' cases. 0.5.0 passed this one twice.

**Cause.** Each agent looks up the folder's mark every five seconds. Behind another process's look-up, that wait ignores SIGKILL, as the kernel's stacks showed. So the agent never ended, and was not restarted.

**Fix.** It opens the folder for reading first, and a kill ends that wait. The cost was not measured.

**Test.** `tests/system/test_hung_mounts.py`, which failed before. The case holds again. Only FUSE was tried, and by no independent test.
