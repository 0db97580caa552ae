# The program's own export was taken for an edit

**Found by.** An independent test of the day's fixes against the last release. It was in no release.

**How it showed.** A script read `export/meta.json` before `join`, and rank 0 replaced it by renaming
a folder. After a worker's death the job exited 2, saying that the file had changed. So it did if the
file was read or written through a link, or was made by a subprocess in each start.

**Cause.** A write was known only by the spelling of its path.

**Fix.** A write is also noted by its resolved path, and a folder's renaming covers all that is in it.
A file that changes while the first workers start, after they have run another program, counts as
the program's own, as a module already did.

**Test.** `tests/worker/test_own_writes.py`.

**Cost.** Each write resolves its path. An edit of such a file is no longer noticed. A file that a
subprocess changes only after `join` is still taken for an edit, and the same command resumes.
