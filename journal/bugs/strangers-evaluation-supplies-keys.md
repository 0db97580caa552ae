# A stranger's ledger chose the keys that `job.evaluate` returns

**Found by** an independent test of the operator's tools.

**How it showed.** A replayed pass got stored sums under the key `../MARKER`. The script used its keys as files' names, and wrote over that file with exit 0.

**Cause.** A replay takes an evaluation from the ledger, which bore no seal.

**Fix.** The first part adds a seal of the keys, as one more sum. Where that is missing or does not fit, the function is called on one part, and a key that it does not return is refused by name.

**An attempt that was dropped.** With the seal in a key's name, parts from two workers with different secrets could not have been added.

**Test.** `test_their_ledger_chooses_no_key_of_an_evaluation`, in `tests/postmortem/test_trusted_folders.py`.

**Cost.** 40 bytes and a key for each result. A replay of 0.5.0's evaluations, or one with another home and secret, computes one part on each rank.

**What is left.** The names in the rows for `on_metrics` also come from the ledger. That was not tried.
