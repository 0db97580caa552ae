# A job took its unmounted shared folder for one with no checkpoint

**Found by** an independent test of the fix for lost mounts.

**How it showed.** A pool needed a replay while its share was away for 15 s. It replayed from step 0, or with unseeded weights exited 4.

**Cause.** Only writes checked [the anchor](../anchors.md). A listing took a missing folder for an empty one.

**Fix.** A listing of checkpoints checks it before and after, and so does a read that finds no file. The agent then reports its disk's trouble, and the job waits.

**Test.** `test_no_checkpoint_counts_as_missing_while_its_mount_is_lost`.

**Cost.** Two more opens of the folder for each listing. It was not measured.
