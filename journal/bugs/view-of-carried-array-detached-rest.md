# Some views of an array of objects came back as copies

**Found by** listing what the fix of [`view-of-carried-array-detached`](view-of-carried-array-detached.md) had left.

**How it showed.** The program keeps some columns of an array of objects, but not that array, and a pass takes a row of them. After a restore, a write to the row no longer reached the columns.
The same held for a view of numbers whose host has gaps, and interleaves with over 64 others.

**Cause.** A view of objects is kept only within an array in one piece. The gaps of any other need not hold objects, as in a field of a structured array, and to read them could crash.

**Fix.** A copied array that shares elements with such a one cannot be saved, and is named. Columns that share none are still saved.

**Cost.** The view is named even if it is only read. To keep the whole array, or a copy of the view, avoids that.

**Test.** `tests/state/test_split_sharing.py`.
