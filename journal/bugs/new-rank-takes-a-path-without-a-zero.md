# A new rank takes a path that was made from `rank + 1` (open)

**Found by** a reading of [the fix for listed paths](new-rank-takes-a-listed-path.md), and shown by an independent test.

**How it shows.** The loop has `if not files: files.append(f"part-{job.rank + 1}")`. The job stops with one worker and resumes with two. Rank 1 gets `part-1`, and nothing is named.

**Cause.** With one worker, nothing shows which carried values depend on the rank. Only a text with a `0` is refused.

**Why it is open.** No fix was tried. Refusing a `1` too would stop most programs that keep any numbered path, and would still miss `"abc"[rank]`.

**Test.** An expected failure in `tests/open/test_misjudged_data.py`.
