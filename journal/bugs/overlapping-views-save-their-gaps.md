# Overlapping views were saved with what lay in their gaps

**Found by** an independent test of [the fix for views](view-of-carried-array-detached.md), which caused it. No release has it.

**How it showed.** In three ways:

- Each rank kept `t[:, :4]` and `t[:, 1:5]`, but not `t`, whose other columns differed by rank. A new rank got neither view, and the job exited 4.
- A new rank lacked a common view that overlapped a rank's own. It also lacked a common view of objects, or a trained one, that lay in a rank's own array.
- Two aliases of `out[:, 0]` of a 64x512x768 tensor left 380 MB in a job's folder, where copies had left 4 MB.

**Cause.** Such views were saved as references to one host, which held more than their elements.

**Fix.** Each is saved as a copy, with its place in a memory that is not saved (`Memory` in `views.py`). A restore makes that memory blank, and writes each copy to its place.
Ranks are compared without the places, and a new rank gets those of the lowest rank. That job's folder has 4 MB again.

**Attempts.** Zeros in the host's gaps mended only the first way.

**Cost.** Shared elements are saved once for each view. A restore allocates the whole span. It has not run on a GPU.

**Tests.** `test_a_new_rank_gets_a_common_view_of_memory_in_which_ranks_differ`, `test_overlapping_views_are_saved_without_their_gaps` and `test_the_gaps_of_overlapping_views_are_not_saved`.
