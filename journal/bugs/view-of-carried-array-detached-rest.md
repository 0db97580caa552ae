# Some views of an array of objects come back as copies (open)

**Found by** listing what the fix of [`view-of-carried-array-detached`](view-of-carried-array-detached.md) had left.

**How it shows.** The program keeps some columns of an array of objects, but not that array, and a pass takes a row of them. After a restore, a write to the row no longer reaches the columns.
By a reading of the code, the same holds for two such views that overlap, and for a view of numbers whose host has gaps and interleaves with over 64 others.

**Cause.** A view of objects is kept only within an array in one piece. The gaps of any other need not hold objects, as in a field of a structured array, and to read them could crash.

**Attempts.** The fix was extended to hosts with gaps for numbers. It has not been tried for objects.

**Test.** An expected failure in `tests/open/test_detached_views.py`.
