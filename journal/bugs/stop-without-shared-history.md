# A stop exited 75 although the shared history could not be written

**Found by** an independent test of the ledger and the disks.

**How it showed.** With a nearly full `--checkpoint-dir`, a job stopped at step 219 and exited 75. The
shared history had 1 step, and Slurm's requeue would have dropped the only ledgers.

**Cause.** The halt was committed first. A failure to copy it was logged, and the halt announced all the same.

**Fix.** The leader copies every entry before it appends a stop or a finish. It tries for 30 s, and
otherwise appends a halt with exit 1 that says to keep `--dir`. So no ledger ever records a good end that
the folder lacks the commits of, even if the leader dies in between. The halt itself is copied
before it is announced. If only that fails, the folder reads as a killed job's, with every commit.

**Test.** `test_no_good_end_is_reported_until_the_folder_has_it`, in `tests/launcher/test_shared_folder.py`.

**Cost.** One more write to the folder at each end.
