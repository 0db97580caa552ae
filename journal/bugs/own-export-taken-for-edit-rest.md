# A subprocess's write is taken for an edit (fixed in part)

**Found by** an independent test of the gaps that the journal and the manual had listed.

**How it showed.** The script read `latest.txt` before `join`, and a shell command rewrote it in a pass. The next new worker exited 2.

**Cause.** No hook sees what another program writes.

**An attempt that failed.** An input that changed while a subprocess ran was counted as the program's own work. The reproduction then held.
But an operator's edit of a rate during a two-second subprocess passed too: after one kill, the job ended with 25 for 20, and exited 0.

**Fix.** The two need not be told apart. If a text has changed while a subprocess ran, its first version goes into the launch's log. Until `join`, Python's `open` gives that to new workers, so they read what the first ones did.

The first version of this took an input's digest through that same `open`. A worker that also read the file by `os.open` then passed for unedited, and the replay exited 4. The digest is now of the file as it is, in a fork's rerun too.

**Test.** The last two in `tests/worker/test_own_writes.py`.

**Cost.** A worker holds the texts that it read before `join`, at most a hundred of 1 MiB.

**What is left.** The refusal stays for a binary file, for one that is not read by Python's `open`, and on another host of a `launch`. The same command resumes the job. It is an expected failure in `tests/open/test_saved_gaps.py`.
