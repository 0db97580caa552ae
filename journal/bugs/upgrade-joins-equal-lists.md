# An object's equal list becomes one with another, from a checkpoint of 0.3.0

It is what the fix of `upgrade-joins-parted-containers.md` has left.

**How it shows.** An object's attribute begins as the very list that `state` has elsewhere, and is later a copy. Both hold plain
values. Resumed from a checkpoint of 0.3.0 in which they are equal, they are one list again.

**Cause.** Nothing that 0.3.0 stored tells the two cases apart. Two of its runs, one that made the copy and one that did not,
left checkpoints with the same bytes, and `diff` found no difference. Only a replay of the pass that made the copy can tell.

**Ways that lost.**

| Way | What went against it |
| --- | --- |
| Take them for two | It splits those that were one, as in `upgrade-splits-generator` |
| Replay from step 0 at the first resume | Tried with `--recover origin`. It gives the right lists here. But 0.3.0 split such a list at each of its own resumes, so a run that it had resumed once exited 4 in the replay, and resumes well without it |
| Refuse the resume | `SequentialLR` shares `_last_lr` with its first scheduler, and a shared generator looks the same, so many sound runs would be stopped |

**Fix.** Whether they are one makes no difference until one is changed in place. So they are restored as one, and stay in doubt
(`state/twins.py`). A change in a step whose state the ledger has is checked by the replay, which settles the doubt. Any other
change stops the job before the next commit, names both places, and asks for `SAMESTEP_SHARED` or `SAMESTEP_APART`.

**Test.** The last tests of `tests/state/test_older_snapshots.py`.
