# A survivor waits for a folder that hangs

**Found by** the two tests of a hanging shared folder in `tests/coordinator/test_disk_errors.py`. It came with `../matched-passes.md`, and no release had it.

**How it showed.** A job of two lost a machine while its shared folder hung. It stood at `replaying step 0` until the tests gave up after 120 s, though the survivor had the state.

**Cause.** The replay gave its checkpoint's read the patience that is meant for a job's last copy of the state: two deadlines for each machine that lists the file.

**Fix.** An agent says while a read has stood still for 10 s. The job then goes on from the survivor, and replays once the disk answers.
The 10 s double each time, so a disk that is merely slow gets its turn. The agent holds that fact, so a new leader does not wait again.
`slow_disk` would not do: it is never cleared, which would put the replay off to the job's end.

**Test.** Those two, unchanged, and `test_the_job_goes_on_while_the_checkpoint_for_its_replay_hangs`.
