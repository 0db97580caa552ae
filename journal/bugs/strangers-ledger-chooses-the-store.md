# A stranger's ledger still chose the store

**Found by** an independent test of an earlier fix.

**How it showed.** With `run.json` deleted, a resume sent the user's source to the bucket that the ledger named.

**Cause.** Only the note was guarded. `SharedFolder.find` followed the ledger.

**Fix.** The coordinator follows the ledger to a store only if this home has named it, and to a folder only if that is the user's.

**Test.** `tests/coordinator/test_ledgers_folder.py`.

**Cost.** As for the note.
