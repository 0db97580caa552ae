# A new rank lacked a common list if each rank held another item of it

**Found by** listing what the fix of [`shared-item-withholds-its-list`](shared-item-withholds-its-list.md) had left.

**How it showed.** All ranks have an equal list of arrays, and each has a variable that holds another item. A new rank began the list afresh, said that ranks differ in it, and went on.

**Cause.** Every rank's list then refers to one of its variables, so no rank has a copy that stands alone.

**Fix.** Such data is compared with its references written out. If all ranks have it alike, the new rank names it as lost, so the job replays from step 0 or exits 2. A cache of the step function's may still begin afresh.

**Not built.** A copy that stands alone could be written for the new rank. But nothing says which item its variable should share.

**Test.** `tests/state/test_split_sharing.py`, also on real processes.
