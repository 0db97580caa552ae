# Another user's `mkdir` kept every job from starting

**Found by** an independent test of the data path and the guards.

**How it showed.** Another user made `/dev/shm/samestep-marks-UID` first. Every coordinator then exited, and no ordinary user could remove the folder.

**Cause.** A fixed name in a folder that everyone may write to, and an error if it was taken. The page cache in `/tmp` had the same fault.

**Fix.** A coordinator does without its note, as after a reboot, and logs that. The page cache takes the user's own file with that name and a random ending.

Another name was no good for the notes. Two coordinators could make one each, and a note that is left behind in the unused one would go stale, which can lose a commit.

**Tests.** `test_a_coordinator_does_without_notes_if_their_name_is_taken` and `test_workers_share_a_cache_of_another_name_if_the_usual_one_is_taken`.

**Cost.** While the name is taken, a restarted coordinator must catch up before it votes.
