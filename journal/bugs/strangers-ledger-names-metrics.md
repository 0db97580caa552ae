# A stranger's ledger chooses the names of metrics (open)

**Found** as a gap that [the rule for unsealed folders](../trusting-a-folder.md) leaves.

**How it shows.** A resume of someone else's folder gives `on_metrics` the rows that no callback has had, with their names. A callback that keeps a file for each metric made the file that the stranger had named.

**Cause.** The names in a ledger bear no seal. An evaluation's function can vouch for its keys, but a loop may log a name at one early step only.

**Fix.** None was built. It needs a seal in the ledger, and a rule for the ledgers that have none. To drop unknown names would lose the user's own metrics.

**Test.** An expected failure in `tests/open/test_strangers_folders.py`.
