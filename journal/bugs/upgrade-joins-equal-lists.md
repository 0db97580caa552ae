# An object's equal list becomes one with another, from a checkpoint of 0.3.0 (open)

It is what the fix of `upgrade-joins-parted-containers.md` has left.

**How it shows.** An object's attribute begins as the very list that `state` has elsewhere, and is later a copy. Both hold plain
values. Resumed from a checkpoint of 0.3.0 in which they are equal, they are one list again.

**Cause.** That checkpoint is the same whether they were one list or two.

**Not fixed.** Taking them for two would split those that were one, as in `upgrade-splits-generator`.

**Test.** An expected failure in `tests/open/test_silent_results.py`.
