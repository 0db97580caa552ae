# Under Slurm, a job with no spare waited until its time limit for a lost node

**Found by** an independent [reading of Slurm's documents](../reading-against-documents.md).

**How it showed.** By that reading. The tests run real jobs, with stand-ins for Slurm's commands.

**Cause.** With `--no-kill`, Slurm keeps the other nodes and adds none. The script requeued only for the time limit.

**Fix.** Each minute it asks whether the job lacks machines, or has lost nodes and does not answer. After five such minutes it stops the job and requeues it. It requeues after code 69 too.
The third time at one step it exits, since a firewall would otherwise requeue it for ever.
Under Slurm 22.05, a job of three nodes was requeued 313 s after it lost one.

**Tests.** `test_a_job_that_lacks_a_node_for_long_is_requeued` and the two after it.

**Cost.** One `status` a minute.
