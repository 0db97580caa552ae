# A checkpoint could not be used for a step after a change

**How it showed.** On 26 real machines, the checkpoint of step 3 was durable long before that step's commit. The pool grew at the commit, and 8 s later all had 30 s of notice.
The resume began at step 1, and had three steps to replay.

**The cause.** A resume may use a checkpoint only once the ledger has a later state, against which the replay's pass is compared. A pause after the commit records that state.
But a step in which state or pieces move has no pause, since a vote would wait for them. So after a change it was recorded only at the next commit.

| Option | Outcome |
| --- | --- |
| Use the checkpoint all the same | Not built. The replay would [test no pass](../proof-by-slots.md) |
| Pause in the new view | Not built. All would wait for the newcomers' weights and pieces |
| **Compare before the change,** as before a change that moves carried data | In the simulator the resume begins at step 4, where it began at 0 |

**The fix** is for sharded jobs with `balance`, and only after a step that saved. It costs what the pause would have, and a roll call. A notice that leaves no time for it does not wait.
A fault in the pause itself still puts the record off until the step's end.

**The test** is `test_a_checkpoint_can_be_used_though_machines_change_after_its_step`, in `tests/simulation/test_restart_stories.py`.
