# A program that called its loop by a text was taken to skip it

**Found by** an independent test of resumes.

**How it showed.** `if args.profile: cProfile.run("train(job)")` stood beside `else: train(job)`. Each resume exited 2 at the first, with "has skipped its loop". So did `globals()[mode](job)`.

**Cause.** `worker/skipping/sites.py` took the plain calls of a function for all of its calls.

**Fix.** A text that calls the function counts as a way to it, and so does each call of `globals`, `locals`, `eval` or `exec`. A skip above such a line is thus seen later.

**Test.** `OTHER_WAYS` in `tests/worker/test_skip_watch.py`.
