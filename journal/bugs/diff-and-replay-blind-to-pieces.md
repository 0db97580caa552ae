# `diff` and `replay` exit 0 for sharded state that differs, and `fork` saves pieces that the job never had.

**Open.** An independent test of the operator's tools found it in 0.5.0. No fix has been tried.

Class: wrong. Takes: plain use (`diff`), or an operator's slip (`fork`). Promise: 116, 117, 55. Repeats: 3 of 3.

Trigger: two sharded jobs that differ only in an average kept in `piece.state`, which never reaches the weights.

Expected: `diff` exits 1, `replay` with the other argument exits 4, and `fork -- train.py 2` is refused.

Came: "the jobs agree on their first 30 steps", with no word of an unchecked state. `replay` and `fork` exit 0, and `load_sharded` of that fork gives 19234.236 where the job had 9617.118.

Cause: that of the known `replayed-pieces-never-compared`: no entry has the pieces' digests. These are new symptoms of it. A fix must also reach `postmortem/comparison.py:_same_state` and `Rerun.checked`.

Control: in the check, `load_sharded` shows that every element differs, and the job's own program replays and forks with exit 0.

Its script is in [`checks.patch`](../unfinished/checks.patch). It has no expected failure in `tests/` yet.
