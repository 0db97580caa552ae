# A scratch table in SQLite's memory refused a fork

**Found by** an independent test, on real processes. No release had it.

**How it showed.** A step function emptied and refilled a table in `:memory:`, and never committed. A fork exited 2.

**Cause.** [The fix for such databases](native-data-lost-at-resume.md) named each open transaction as unsaved.

**Fix.** The pages are saved as the connection sees them, and a restore opens a transaction again. No call shows the rows of the last commit, so that one must never be rolled back.
It stays unsaved if the source or the schema may undo it, or if a commit has work left to do. If a rollback comes anyway, as from a failed `with`, the job exits 2 at once, which the program cannot catch.

**Tests.** `test_a_restored_transaction_is_not_undone_to_other_rows`, and the cases of transactions in `tests/state/test_native_data.py`.

**Cost.** Each search copies such a database of up to 16 MiB. A restored connection calls Python for each statement that it prepares. A short job used to run again from step 0, and now exits 2 if such a rollback comes before its next commit.
