# A new rank lacks a common list if each rank holds another item of it (open)

**Found by** listing what the fix of [`shared-item-withholds-its-list`](shared-item-withholds-its-list.md) had left.

**How it shows.** All ranks have an equal list of arrays, and each has a variable that holds another item. A new rank begins the list afresh, says that ranks differ in it, and goes on.
By a reading of the code, the same holds if all ranks hold one item, and one rank also holds another.

**Cause.** Every rank's list then refers to one of its variables, so no rank has a copy that stands alone.

**Attempts.** The fix only chooses among the ranks' copies. To write a new one, with the references in it numbered anew, has not been tried.

**Test.** An expected failure in `tests/open/test_detached_views.py`.
