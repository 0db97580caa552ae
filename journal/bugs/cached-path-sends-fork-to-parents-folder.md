# A fork wrote over its parent's export

**Found by** an independent test of carried data.

**How it showed.** A pass cached a path that it had made from the output folder. A fork with another output got that path back.

**Cause.** The path was restored beside other settings.

**Fix.** A `cached_property` with other inputs is refused. For a path that is cached by hand, `made_texts.py` records which arguments and first texts are parts of it, and the job's id. A fork that lacks one of those is refused.

**Cost, and what is left.** Only a text counts that the source may set once, or whose file it deletes. Otherwise each fork that remembers its best model's path would be refused. Any other is restored, and [a write to it is refused](cached-path-restored-beside-another-output.md), even if it differs only in a number.

**Test.** `tests/state/test_whole_restore.py` and `tests/state/test_made_texts.py`.
