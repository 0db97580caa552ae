# A resume with another `--checkpoint-dir` ignored the checkpoints in the former one

**Found by** an independent test of the operator's tools.

**How it showed.** A job that stopped with the folder A, and resumed with B, exited 4: "no machine has a sound checkpoint".
After that `load_state` on its `--dir` raised too.

**Cause.** Agents read only the present shared folder and their own.

**Fix.** Before it leads a job that is not running, a leader copies the kept checkpoints that the present folder lacks from
the former ones, which the ledger names. Those are only read, and one that gives an error is passed over.

**Not chosen.** Letting agents read the former folders. They learn of them only after the roll call has begun, they would
have to be kept from deleting there, and every tool would need the same list.

**Test.** `test_the_checkpoints_follow_a_job_to_another_shared_folder`, in `tests/launcher/test_kept_files.py`.

**Cost.** The first start waits for the copy, and the coordinator holds one state in memory. A former folder that hangs
holds up a start whose own folder lacks a checkpoint. Agents that are started by hand may take five seconds to see the copies.
