# A copy of a run that had been moved pruned its original's shared folder

**Found by** an independent test of the ledger and the disks.

**How it showed.** A project with `run` and `shared` was renamed, and `run` was then copied to `trial` and extended. It went on in the
original's shared folder, and deleted its final checkpoint.

**Cause.** The original was looked for only where the job had last run. With that path gone, every copy passed for the moved run.

**Fix.** It is also looked for at its old place relative to the shared folder. And where none is found, a folder at another path with another inode
is taken for a copy, unless its shared folder has come along with it. It exits 2 until `--checkpoint-dir` settles the matter.

**Not chosen.** Searching the neighbouring folders for the original, which a copy to any other place escapes.

**Test.** `test_a_copy_of_a_moved_run_leaves_its_folder_alone`, in `tests/launcher/test_shared_folder.py`.

**Cost.** A `--dir` that is moved alone to another file system needs `--checkpoint-dir` once. A run of 0.3.0 has noted no inode, so only the search guards it.
