# A pool that is launched on a copy of a running pool's shared folder joins the original, and then writes the history to the copy and the checkpoints to the original.

**Open.** An independent test of the operator's tools found it in 0.5.0. No fix has been tried.

Class: lost. Takes: an operator's slip (trying a backup of a running pool, with the same secret and program). Promise: 88, 90, 92; 91 speaks only of a run that is over. Repeats: 2 of 2.

Trigger: `cp -a ck copy` while a pool with its own coordinators runs. Launch a machine with a new `--dir` and `--checkpoint-dir copy`. The first machine leaves with notice. Then `samestep stop`.

Expected: that machine exits 2, or begins its own set; or at least the job's folder has every commit at the stop.

Came: it gets ranks and seats in the original's job. `stop` exits 0 at step 371, but `ck` has 234 steps and reads `interrupted`. `copy` has 371 steps, and fails `verify` for the newest and the `--keep-every` checkpoints. No folder holds the job that was confirmed as stopped; the machine's own ledgers still have it.

Cause (read): the copy has `samestep.set-N` and the run's token, so `_find_set` joins that set, and `Launch.of` compares no path for such a pool. The agent follows the ledger's path ("the job's checkpoints are in .../ck, so this agent uses that"), but `SharedFolder.find` keeps the coordinator's given folder, which passes `_require_token`. Akin to `pool-machine-joins-another-pool`, but here the job's id and the set's name are the same.

Control: `CONTROL=1 bash check.sh` makes `copy` a link to `ck`, and exits 0.

Its script is in [`checks.patch`](../unfinished/checks.patch). It has no expected failure in `tests/` yet.
