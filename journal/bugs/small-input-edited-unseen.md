# A new worker read an edited file of settings, and the job summed two programs' gradients

**Found by** a design review, on real processes.

**How it showed.** pyarrow read a rate from `$DATA/settings.json` before `join`. The file was edited, and one of four workers killed. The job exited 0 with 12.75, where 12 or 15 is right.

**Cause.** `Files` passed over a small text that a library read far from the program, and over most files in hidden and system folders, since they may be credentials.

| Option | Verdict |
| --- | --- |
| Watch it like any other input | A rotated key would stop the job, and its digest in the ledger would [confirm guesses](ledger-confirms-guesses-of-a-password.md) |
| Give new workers the old text | Native code does not use Python's `open`, and an old key has expired |
| Tell credentials by their names | A guess that costs a value |
| Restart all workers if it has changed | Chosen. It needs no knowledge of what the file is |

**Fix.** A worker tells its agent a stamp for each such file: a digest of its size, time and inode. The content is never digested, and no stamp leaves the machine.
The agent keeps the stamps of the workers with which the whole job last began. If a new worker's differ, the job goes back to a checkpoint, by the path of a failed pass. The replay exits 4 if the edit changes a committed step.
Workers that begin together are not compared, so a file that changes all the time costs one replay at each fault, and cannot hold the job.

**Test.** `tests/worker/test_loose_inputs.py`.

**Cost.** A replay at the first fault after a credential has changed, and again when a spare first enters after that.

**What is left.** An edit while the job's workers are starting together, or in its step 0, can still reach only some. A machine that is launched after an edit of any input takes the file as it finds it.
