# A rerun's subprocess writes first weights over an export

Open. **Found by** listing what the fix of [`hidden-skip-overwrites-export`](hidden-skip-overwrites-export.md) had left.

**How it shows.** A rerun skips its loop in a way that no source shows, and exports by `os.system`. It exits 2, but the export now has the first weights.

**Cause.** A worker keeps only the files that it sees itself about to replace.

**Why it is open.** No fix was tried.

**Test.** An expected failure in `tests/open/test_skipping_reruns.py`. It passes if NumPy writes the file. An upload has no test.
