# A new rank takes rank 0's path from a list (open)

**Found by** an independent test of recent fixes, on real processes.

**How it shows.** The loop has `if not files: path = f"pred-{job.rank}.txt"; files.append(path)`, and writes to `files[0]`. The job stops with one worker and resumes with two. It exits 0, and rank 1 writes to `pred-0.txt`.

**Cause,** from reading. With one worker, nothing shows which carried values depend on the rank. [The search for cached paths](new-rank-takes-path-behind-hasattr.md) looks only at values that are themselves texts, so the list counts as common data.

**No fix was tried.** It was found just before the release.

**Test.** An expected failure in `tests/open/test_grown_paths.py`.
