# A restarted machine never got the state, and the job hung at its end (open)

**Found by** the CI at 33fa9d26, in `test_under_train_a_donor_a_newcomer_or_a_stand_in_dies[computing-machine]`. That test had passed at d4a3786b, so it depends on timing or on a later change.

**How it shows.** A job with `balance` has three machines of two workers. The second is restarted in step 10, and rank 0's in step 12. The others cover for both.
The second machine's new workers restore the state at step 33. Those of rank 0's machine start at the same moment, and never restore it.
All 60 steps are committed. Then two workers give their state three times each, nobody takes it, and the job is still running when the test gives up. `status` names no follower and no wait. No value is wrong.

**Cause.** Not traced. The two machines came within a second of each other, so an [entry](../entrants.md) that is overtaken is a suspect.
An independent check saw something like it: a sharded newcomer that was paused as it entered had no slot for 110 steps.

**Test.** That one, which is unchanged and can fail again. There is no test that always shows it.
