# A fork wrote over its parent's export

**Found by** an independent test of carried data.

**How it showed.** A pass cached a path that it had made from the output folder. A fork with another output got that path back.

**Cause.** The path was restored beside other settings.

**Fix.** A `cached_property` with other inputs is refused. For a path that is cached by hand, `made_texts.py` records which arguments and first texts are parts of it, and the job's id. A fork that lacks one of those is refused.

**Cost, and what is left.** Only a text counts that the source may set once, or whose file it deletes. Otherwise each fork that remembers its best model's path would be refused. So a path that is cached under a test with `<` or `%` is still restored. So is any at a resume of the same job, whose output may be named by the time, and one that differs only in [a number that does not name the run](fork-refused-for-a-digit.md).

**Test.** `tests/state/test_whole_restore.py` and `tests/state/test_made_texts.py`.
