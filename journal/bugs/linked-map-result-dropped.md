# A link to a result of `map` was left out

**Found by.** an independent test of the fix of `linked-delta-partition`, which had caused it. No
release had it.

**How it showed.** A folder of two links gave 10 of 3,010 records, with exit 0.

**Cause.** The metadata beside the link's target does not list the file.

**Fix.** If links to single files reach nothing that such metadata lists, they count as the user's
choice. A Delta log is exempt, since its other files hold deleted rows.

**Test.** `test_a_link_to_a_result_of_map_is_taken_like_a_copy`, in `tests/data/test_metadata.py`.

**Cost.** Links to both a split and a result of `map` in one cache folder still give the split
alone. The output names the other.
