# A damaged checkpoint passed for the one that a stop or a finish must save

**Found by** an independent test of checkpoints.

**How it showed.** The file at the job's last step was damaged. The same command rebuilt that state, said "with a
checkpoint", and left the file as it was.

**Cause.** `CheckpointSchedule.insist` took a name in a listing for a sound file, though the run had started from an earlier one.

**Fix.** A checkpoint that a replay comes to, and that must exist, is written again unless this leader recorded it.

**Not chosen.** Having agents read the file first. That costs as much as the write, and needs new messages.

**Test.** `test_a_damaged_last_checkpoint_is_written_again`, in `tests/launcher/test_kept_files.py`.

**Cost.** One more write for each such checkpoint, so running a stopped job to the same `--until` again needs room for one.
