# `deploy/slurm.sh` requeued a job that its user had stopped

**Found by** an independent test of the operator's tools, by reading, and then reproduced under Slurm.

**How it showed.** `samestep stop` returned `stopped` a little under four minutes before the time limit, and the job was back in the queue.

**Cause.** Slurm's warning went to the tasks, so the script guessed from the halt's time whether that had caused the stop.

**Fix.** The warning goes to the script, as SIGUSR1. It notes whether the job has halted already, and sends SIGTERM to the tasks.
Only a job that was still running then is requeued. SIGTERM would not do for the warning, since `scancel` sends that too.

**Test.** `test_a_users_stop_just_before_the_limit_is_not_undone`, in `tests/launcher/test_slurm_script.py`. Under `with_slurm.sh`, with a limit of five
minutes, the old script requeued a stop at 61 s and the new one did not. A job on two nodes stopped at the warning, was requeued, and resumed on two others.

**Cost.** The stop begins after one more reading of the shared history. A halt does not say who asked for it, so a user's stop that is
still saving when the warning comes, or that follows it, is requeued. `scancel` ends such a job.

That remainder is open, and has an expected failure in `tests/open/test_repeats.py`.
