# A pool with its own coordinators sets sound ledgers aside without a word, so a new `--checkpoint-dir` begins another job at step 0, and an older one takes committed steps.

**Open.** An independent test of the operator's tools found it in 0.5.0. No fix has been tried.

Class: lost. Takes: plain use (a move to a new shared folder), or a restored backup. Promise: 91, 99, 75, and the table in docs/debugging.md. Repeats: 3 of 3 (new folder), 2 of 2 (older).

Trigger: stop a `launch --pool` with no `--coordinators` at step 20, give `samestep resume`, and launch on the same `--dir`, which has all three ledgers, with a new `--checkpoint-dir`. Or stop at 30, and put back the shared folder's backup of step 10.

Expected: the job goes on from its ledgers and copies its checkpoints, or exits 2 and prints `adopt`.

Came: with the new folder, a job with another id trains from step 0, and `--dir` now shows that job. The old shared folder stays sound. With the older folder, the committed steps fall from 30 to 10, with no adoption. The ledgers survive only as `coordinator-N/outdated-*`.

Cause (read): `launcher/own_set.py:_enter` retires every ledger of an earlier set and unlinks the agent's claim. It compares neither the job's id, nor the ledger's length, nor `run.json`'s `checkpoint_dir` with the folder at hand. A share that is not mounted at the launch, and the lead "a fork's pool took over its parent's --dir", should go the same way; not run.

Control: the same move under `launch --hosts` keeps the job's id. It is in the check. The older-folder half has no control of its own.

Its script is in [`checks.patch`](../unfinished/checks.patch). It has no expected failure in `tests/` yet.
