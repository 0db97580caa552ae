# An old leader's last renewal could make a pool's next coordinators exit 2

**Found by** a reading of the journal's open ends.

**How it showed.** It was never seen on real processes.

**Cause.** A new set deletes the lease, but the old leader may write it again before its launcher ends it.

**Fix.** A pool's own coordinators take any such set's lease or lock for theirs. The claims in the history keep those sets apart.

**Test.** `test_a_late_renewal_by_a_pools_earlier_set_does_not_keep_the_next_out`, in `tests/launcher/test_shared_folder.py`.
