# A stranger's ledger chooses the names of metrics (open)

**Found** as a gap that [the rule for unsealed folders](../trusting-a-folder.md) leaves.

**How it shows.** A resume of someone else's folder gives `on_metrics` the rows that no callback has had, with their names. A callback that keeps a file for each metric made the file that the stranger had named.

**Cause.** The names in a ledger bear no seal. An evaluation's function can vouch for its keys, but a loop may log a name at one early step only.

**Attempt.** One was built, which refused a name that the program's source does not spell. It kept the stranger's name out.
But a user's own job that logs `f"top{n}"` in its first three steps then exited 2 with a new home, where today its callback gets all three. To drop such names would lose them.

A seal in the ledger would spare a job that keeps its home or secret. It was not built. A job of 0.5.0, or one with neither, has nothing that a stranger's folder lacks.

**Test.** An expected failure in `tests/open/test_strangers_folders.py`.
