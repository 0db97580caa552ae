# A job cannot grow if each pass makes its rank's path behind a flag (open)

**Found by** an independent test, on real processes. No release had it.

**How it shows.** Each pass has `if self.enabled: self.path = f"pred_{rank}_{n}.npy"`, and writes to that path. A long job or a fork of one worker exits 2 with two.

**Cause.** [The fix of rank 0's cached path](new-rank-takes-path-behind-hasattr.md) takes any such `if` for one that may hold only once.

**The attempt that failed.** It spared the path if the test had only settings that no pass had changed, the rest of that block read it, no other carried text had it, and elsewhere only rank 0 read it. That mended this case, but [gave new ranks rank 0's file](flag-gives-new-rank-the-first-ones-writer.md) in four forms of program, and turned the refusal of a fifth into a crash. A wrong result is worse than a refusal, so it was undone.

**Test.** An expected failure in `tests/open/test_grown_paths.py`.
