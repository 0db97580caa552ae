# A rank goes stale if a library takes it from its copy of the whole environment

Open. **Found by** listing what [the fix for libraries](rank-read-by-library-goes-stale.md) had left.

**How it shows.** A package has `IS_MAIN = dict(os.environ)["RANK"] == "0"`. Rank 0's machine is drained, and the job exits 0 with no export. A read by native code is not seen either.

**Cause.** A library's read does not count if it comes from going through all variables.

**Why it is open.** A trace of such reads showed that tqdm and fsspec make them as they are imported, and `subprocess` too. To count them would start a worker again in nearly every job whose rank 0 changes.

**Test.** An expected failure in `tests/open/test_shrinks.py`.
