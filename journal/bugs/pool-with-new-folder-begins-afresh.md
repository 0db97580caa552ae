# A pool set its ledgers aside for any folder that it was given

**Found by** an independent test of the operator's tools.

**How it showed.** A stopped pool was launched on its old `--dir` with a new `--checkpoint-dir`, and began another job at step 0. With an older backup of its folder, 30 committed steps fell to 10.

**Cause.** A machine retired its ledgers on entering any other set, and never asked whether that set had come of its own.

**Fix.** A set's claim has its random name, and is never removed. A machine whose ledger has steps goes on only in a folder that has that claim. Otherwise it exits 2, or waits if its usual path is empty. A backup from the middle of the last run has the claim, and [gets the rest from the ledger](stop-in-outage-is-undone.md) if that run halted.

**Test.** `test_a_pool_goes_on_only_in_a_folder_that_has_had_its_set`, in `tests/faults/test_pool_folders.py`. It failed before the fix.

**Cost.** Each pool needs a `--dir` of its own, and a move takes a copy of the folder. A machine with an empty disk cannot tell, and uses what it is given.
