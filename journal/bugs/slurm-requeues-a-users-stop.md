# `deploy/slurm.sh` requeued a job that its user had stopped

**Found by** an independent test of the operator's tools, by reading, and then reproduced under Slurm.

**How it showed.** `samestep stop` returned `stopped` a little under four minutes before the time limit, and the job was back in the queue.

**Cause.** Slurm's warning went to the tasks, so the script guessed from the halt's time whether that had caused the stop.

**Fix.** The warning goes to the script, as SIGUSR1. It notes whether the job has halted already, and sends SIGTERM to the tasks.
Only a job that was still running then is requeued. SIGTERM would not do for the warning, since `scancel` sends that too.

**Test.** `test_a_users_stop_just_before_the_limit_is_not_undone`, in `tests/launcher/test_slurm_script.py`. Under `with_slurm.sh`, with a limit of five
minutes, the old script requeued a stop at 61 s and the new one did not. A job on two nodes stopped at the warning, was requeued, and resumed on two others.

That left a user's stop that was still saving when the warning came, or that followed it, since a halt did not say who had asked for it. Now a launcher marks the request that it sends
for a signal, the halt records whether any other had come (`by_command`), and the script does not requeue such a job. Older halts read as false.
A word in the halt's reason would have needed no new field, but scripts may match that text.
`test_a_users_stop_that_overlaps_the_warning_is_not_undone` has both orders.

**Cost.** The stop begins after one more reading of the shared history, and a halt has one more byte. A `stop` that comes once the job has halted for the limit finds nothing to stop.
