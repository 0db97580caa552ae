# Reading a running job's ledger from another host destroyed it

**Found by** an independent [reading of SQLite's documents](../reading-against-documents.md).

**How it showed.** A job with one coordinator ran on a local disk. Its ledger was read in a loop through `bindfs`, which has its own locks and cache, as another host may.
The coordinator died of SIGBUS, its ledger was set aside as corrupt, and the job exited 2. No NFS server was tried.

**Cause.** Even with `mode=ro`, SQLite maps the log's index writable. A reader that sees no lock takes itself for the first, and rebuilds that index under the writer.

**Fix.** Readers open the index read-only. Unless the file system is known to be local, they read a copy of a ledger whose log is not empty.
The same run then had 302 right reads and no fault. With the job on `bindfs` and the reader on the disk, it had 361.

**Tests.** `tests/storage/test_far_readers.py`.

**Cost.** Such a read copies the ledger to `TMPDIR`.
