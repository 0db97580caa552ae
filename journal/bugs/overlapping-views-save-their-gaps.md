# Overlapping views were saved with what lay in their gaps

**Found by** an independent test of [the fix for views](view-of-carried-array-detached.md), which caused it. No release has it.

**How it showed.** Each rank kept `t[:, :4]` and `t[:, 1:5]`, but not `t`, whose other columns differed by rank. A new rank got neither view, and the job exited 4.

**Cause.** Their host was the raw memory from the lowest address to the highest, so equal views seemed to differ.

**Fix.** That host is a copy with zeros in the gaps. Views on a GPU still have the raw memory, since no fix was tried there.

**Test.** `test_the_gaps_of_overlapping_views_are_not_saved`.

**Cost.** A save copies the span once more, and the checkpoint still holds all of it. Two aliases of `out[:, 0]` of a 64x512x768 tensor left 380 MB in a job's folder, where separate copies left 4 MB. But a write to one copy does not reach the other, so the span is kept. A `clone()` avoids the cost.
