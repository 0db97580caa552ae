# Deleting needs proof

## The problem

Four bugs deleted checkpoints that the job had promised to keep. Each time the leader asked "is this
file among those that I would keep now?", and its idea of now was off: an entry was on its way to a
majority, a spare's options were in force, the shared history was behind, or a name had moved back.

## The options

| Option | Outcome |
| --- | --- |
| Mend each: protect the pending step, drop the cache, wait for the copy after each checkpoint | A file would still go for want of a reason to keep it. Waiting would also let a hung shared disk stop the steps |
| A new entry that lists the files to release | Explicit, but one more sync for each checkpoint, a new format, and nothing for ledgers that exist |
| Keep a second `History` at the shared copy's length, and keep what either needs | Needs every entry applied twice, and a copy that is longer than the leader knows may need something else |
| Let the history release files as it applies entries, for good, and note which entry did | Kept |

Since a release is final, a copy of any length needs just the files that no entry in it has released.
So one number settles the shared history: how many entries it is known to hold. Too low a number only
keeps files longer.

Only commits, checkpoints and the finish release anything, under the options of the committed view. A
view alone does not, so a resume that forgets `--keep-checkpoints` and is then refused deletes nothing.
A view of version 0.2 has no options, and releases nothing.

A file that no entry names is the rest of a write that a fault cut off. It goes once the job has passed
its step, unless it is being written or its entry is pending.

One thing is newly kept: the checkpoint that was written last. It is the newest anyway, except in a
replay, where it used to be spared only while the job stood at its step.

## What is left

An order to delete can wait in a paused agent. If a replay writes that same step again meanwhile, into
a shared folder, the late agent deletes the new file. That takes a step which was released, so it
costs a longer replay or another `--until`, and never a name. That was [mended later](bugs/late-delete-hits-replay.md).

## The check

The referee guarded only named and lasting files. `tests/simulation/keeper.py` works out the manual's
whole list for every prefix of the ledger, and lets the shared history lag by up to 3 s. With
d97963f's source it fails 51 of the first 600 `job` seeds:

| Complaint | Seeds |
| --- | --- |
| The shared history still needs the checkpoint | 46 |
| It was pruned as it was recorded | 3 |
| The ledger's list has it | 2 |

With the fix it fails none of them.
