# A subprocess's write is taken for an edit (open)

**Found by** an independent test of the gaps that the journal and the manual had listed.

**How it showed.** The script read `latest.txt` before `join`, and a shell command rewrote it in a pass. The next new worker exited 2.

**Cause.** No hook sees what another program writes.

**An attempt that failed.** An input that changed while a subprocess ran was counted as the program's own work. The reproduction then held.
But an operator's edit of a rate during a two-second subprocess passed too: after one kill, the job ended with 25 for 20, and exited 0. So the refusal stays. The same command resumes the job.
Preloading the hook for `open` into subprocesses could tell the two apart. That was not built.

**Test.** `tests/open/test_saved_gaps.py`, as an expected failure.
