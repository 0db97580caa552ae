# A pool's last machine never exited after its drain

**Found by** an independent test of pools.

**How it showed.** `drain` returned, and `launch` stayed with no child until another machine came.

**Cause.** The launcher asked whether it had anything left to run only while the job had an agent.

**Fix.** One that has had notice asks in any case.

**Test.** `test_the_last_machine_exits_after_its_drain`, in `tests/faults/test_pool_folders.py`. It failed before the fix.
