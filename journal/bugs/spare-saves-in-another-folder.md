# A spare with another `--checkpoint-dir` saved the job's checkpoints there

**Found by** reading, and then reproduced.

**How it showed.** The spare replaced the job's only machine and finished the job. `load_state` on the job's shared folder then found no final checkpoint.

**Cause.** An agent took the ledger's folder only if it had been given none, since machines may mount one folder at different paths.

**Fix.** When it is admitted, an agent that finds the job's claim and checkpoints in the ledger's folder uses that, and logs it. Otherwise it keeps its own.

**Not chosen.** Refusing the agent. One folder under two mounts cannot be told from two folders, and using it is harmless.

**Test.** `test_a_spare_with_another_folder_saves_in_the_jobs`, in `tests/launcher/test_shared_folder.py`.

**Cost.** An agent that is admitted before a new job's first checkpoint, or cannot see the job's folder, still uses its own.
