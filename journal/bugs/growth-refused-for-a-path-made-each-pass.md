# A job could not grow if each pass made its rank's path behind a flag

**Found by** an independent test, on real processes. No release had it.

**How it showed.** Each pass had `if self.enabled: self.path = f"pred_{rank}_{n}.npy"`, and wrote to that path. A long job or a fork of one worker exited 2 with two.

**Cause.** [The fix of rank 0's cached path](new-rank-takes-path-behind-hasattr.md) took any such `if` for one that may hold only once.

**Fix.** The path is spared if the test has only settings that no pass has changed, the rest of that block reads it, no other carried text has it, and elsewhere only rank 0 reads it. A new rank then makes its own before each use. A setting's `if` inside one that may hold once counts as the outer one.

**Tests.** `test_a_job_grows_if_each_pass_makes_its_path_behind_a_setting`, and the two before it in `tests/state/test_made_texts.py`.

**Cost.** None. Words are matched without their scopes, so a namesake that is read elsewhere still needs `--recover origin`, as does a test with a call or `==`.
