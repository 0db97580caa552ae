# One killed task kept `deploy/slurm.sh` from requeueing, long after a spare had replaced it

**Found by** an independent test of the operator's tools, under Slurm 22.05.

**How it showed.** The job stopped with a checkpoint before the limit, and Slurm ended it as `FAILED` with 137.

**Cause.** The script took `srun`'s exit code for the job's, and that is the highest of any task.

**Fix.** It reads the last halt from the shared folder before and after. If there is a new one, its code and time decide.
Only a run that recorded none is judged by `srun`.

**Test.** `tests/launcher/test_slurm_script.py`, with stand-ins for Slurm's commands. It was also run under `with_slurm.sh`.

**Cost.** The script reads the shared history twice.
