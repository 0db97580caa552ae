# `export` left out all sharded state, and exited 0

**Found by** an independent test of the operator's tools.

**Cause.** It read only the snapshot, and never the checkpoint's pieces.

**Fix.** Without `--key` it adds what `load_sharded` gives for the same step. The `--key` of a sharded optimizer is refused.

**Test.** `test_sharded_state` in `tests/postmortem/test_whole_exports.py`.

**Cost.** A whole export needs memory and disk for the sharded state too.
