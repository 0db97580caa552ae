# A refused job wrote to the shared history, and the first could not resume

**Found by** an independent test of the ledger and the disks.

**How it showed.** A second experiment was given a killed job's `--checkpoint-dir`. It exited 2 for its seed,
but had added a file to the history. The first job then exited 2 with "have diverged" at every try.

**Cause.** Every halt was copied, and with it the refused run's view.

**Fix.** A run's entries belong in the folder only from its first commit, checkpoint or good end on. Every
coordinator works that out from the entries, so a second try or a new leader comes to the same answer.
The first attempt counted the taken-up entries as the new run's progress, and so still wrote the `TakeUp`.

**Test.** `test_a_run_that_gets_nowhere_writes_nothing`, in `tests/launcher/test_shared_folder.py`.

**Cost.** `status` on the shared folder does not show such a run. Its own ledger does record it, which had
[a consequence](failed-start-strands-dir.md).
