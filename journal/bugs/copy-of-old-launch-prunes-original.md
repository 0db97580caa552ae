# A copy of a job that 0.3.0 had launched pruned its original's shared folder

**Found by** an independent test of the ledger and the disks.

**How it showed.** 0.3.0 finished a `launch`, the project was copied, and this version extended the copy. It ran in the original's shared folder, and deleted its final checkpoint.

**Cause.** An old `run.json` told where its folder had been only by the secret's path, which `launch` does not leave there.

**Fix.** The place is then taken from the ledger's views, which name each agent's folder.

**Test.** `test_a_copy_of_an_earlier_releases_launch_leaves_the_originals_folder_alone`, in `tests/launcher/test_shared_folder.py`.

**Cost.** One more reading of the ledger, until the first resume. A host whose agent never held a rank is in no view, and is taken for the original.
