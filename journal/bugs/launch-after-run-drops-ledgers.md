# A launch after `run` on a launched host's folder lost that run's commits

**Found by** an independent test of the ledger and the hosts.

**How it showed.** A job was launched on three hosts, continued by `run` on the first, and launched again. If that
run's `coordinator-0` had been paused or was corrupt, step 40 went back to 8, with no error. Its other two ledgers
were sound.

**Cause.** `run` marks no host on the folders that it adds. Beside the marked ones they counted as another
machine's, so the most advanced was not kept.

**Fix.** If the last run was on one machine, and all marks name one host, the unmarked folders are that host's too.

**Test.** `test_a_launch_after_run_takes_the_best_of_that_runs_ledgers`, in `tests/launcher/test_histories.py`.

**Cost.** None.
