# A new rank wrote to rank 0's cached path

**Found by** following a lead of an independent test of carried data.

**How it showed.** A pass had `if not hasattr(log, "path"): log.path = f"log-{job.rank}.txt"`. After a growth from one worker, both ranks had `log-0.txt`. So they did if a flag or the step's number guarded that line.

**Cause.** A new rank was left to make its own path only if the test named the path as a variable or an attribute.

**Fix.** `hasattr`, `getattr`, `get`, `in` and `try` count too. If another test may hold only once, the new rank would never make its path. The job then exits 2 and names it.

**Tests.** `test_a_job_that_has_grown_writes_a_file_for_each_rank`, and those before it in `tests/state/test_made_texts.py`.

**Cost.** That growth needs `--recover origin`, even if the test would have held again. That refusal now goes [by the value alone](new-rank-takes-a-listed-path.md).
