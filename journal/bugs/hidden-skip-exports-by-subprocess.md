# A rerun's subprocess writes first weights over an export (a limit)

**What remains is a limit of the contract, and is not fixed.** The program's own write does the harm, where no hook sees it. The job exits 2, and `load_state` gives the model. [The manual](../../docs/determinism.md#skipping-the-loop) states it, and its test stays.

**Found by** listing what the fix of [`hidden-skip-overwrites-export`](hidden-skip-overwrites-export.md) had left.

**How it shows.** A rerun skips its loop in a way that no source shows, and exports by `os.system`. It exits 2, but the export now has the first weights.

**Cause.** A worker keeps only the files that it sees itself about to replace.

**Why it is open.** No fix was tried.

**Test.** An expected failure in `tests/open/test_skipping_reruns.py`. It passes if NumPy writes the file. An upload has no test.

**An attempt that failed.** 4e983447 kept each file that a subprocess's command named, and put back those that had changed. An independent test showed that a failed resume then lost the lines appended to a log, and a user's edit of the shell script. That is likelier than the bug, so it was taken back.
