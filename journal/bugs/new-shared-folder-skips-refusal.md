# Adding `--checkpoint-dir` let a killed job go on without most of its ledgers

**Found by** reading, in an independent test of the operator's tools, and then reproduced.

**How it showed.** The refusal "may lack commits" did not come if the same command named a new, empty shared folder.

**Cause.** The check asked whether there was a shared folder, and not whether it held a history.

**Fix.** It asks the folder.

**Test.** `test_a_new_shared_folder_does_not_stand_in_for_most_ledgers`, in `tests/launcher/test_former_hosts.py`.

**Cost.** One listing.
