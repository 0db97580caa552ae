# A reboot with a late mount made every machine of a pool exit 2

**Found by** an independent test of pools.

**How it showed.** The machine that had no seat began a new job beneath the mount point. Once the share was mounted, the other three set their ledgers aside and joined that.

**Cause.** Only a machine with a ledger waited for the folder. The rest is [that of a late newcomer](late-mount-pulls-machines-out-of-pool.md).

**Fix.** A machine whose agent has served a job waits too.

**Test.** `test_a_machine_that_had_no_seat_waits_for_the_mount_too`, in `tests/launcher/test_pool_sets.py`. It was written after the fix.
