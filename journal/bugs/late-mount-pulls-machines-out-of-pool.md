# A newcomer whose share was mounted late pulled sound machines out of a pool

**Found by** an independent test of this round's anchors. No release had it.

**How it showed.** It formed its own set 1 beneath the mount point. Once the share was there, it wrote its file over the true set's, and the other machines followed that and exited 2.

**Cause.** Both folders had a claim of set 1, and nobody compared the name in it.

**Fix.** A set's file counts only if it has the name that is in the claim. A host looks before it writes, so the newcomer finds that its own set is gone, and joins the true one.

**Test.** `test_a_set_that_formed_beneath_the_mount_point_is_not_taken_for_the_pools`, in `tests/launcher/test_pool_sets.py`. It failed before the fix.
