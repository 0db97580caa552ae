# A node that died shortly before the time limit kept `deploy/slurm.sh` from requeueing

**Found by** an independent test of the operator's tools, under Slurm 22.05.

**How it showed.** The job stopped with a checkpoint, `srun` waited for the dead node, and Slurm cancelled the job.

**Cause.** The script did nothing until `srun` had returned.

**Fix.** `srun` runs in the background. In the last minute before the limit the script also reads the shared folder, and goes
on once [the job has halted](slurm-killed-task-prevents-requeue.md). Until then, programs may run their `finally` blocks.

**Test.** `test_a_task_that_never_ends_does_not_hold_up_the_requeue`, in `tests/launcher/test_slurm_script.py`. It was also run
under `with_slurm.sh`.

**Cost.** One `squeue` every ten seconds.
