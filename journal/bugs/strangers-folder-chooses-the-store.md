# A stranger's `run.json` chose where the user's source went

**Found by** an independent test of security.

**How it showed.** A resume of someone else's folder, with no `--trust`, uploaded the user's script and checkpoints to the bucket that the folder named.

**Cause.** `RunFolder.choose_shared` took the remembered `checkpoint_dir` of any folder.

**Fix.** A remembered place is used only if the user has named it with this home, or it lies inside the run's folder, or it is a local folder of the user's that bears this job's claim. A claim on a store shows nothing, since the stranger writes it.

**Test.** `test_a_strangers_folder_does_not_choose_where_the_job_is_saved` in `tests/launcher/test_private_files.py`.

**Cost.** A job on a store needs `--checkpoint-dir` once after the upgrade, and in each new home. The home keeps an empty file for each shared folder. Commands that only read, such as `status`, still follow the note.
