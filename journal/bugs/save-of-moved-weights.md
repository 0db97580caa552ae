# A save for a notice had weights that the step function had moved

**How it showed.** It was found by reading, while [snapshots were replaced by loans](../lent-weights.md), and then shown on real processes.
A sharded job's step function adds 1000 to its weights, waits for the norm, and takes the 1000 off again. Both machines got notice in step 3. The ledger then named a checkpoint of step 3 in which one machine's share was 1000 too large.

**Cause.** When all machines have notice, a sharded job begins its checkpoint at once, beside the step. A worker served that request at its next wait, which is inside the step function.
A loan checks each block against its name. But the names were taken there too.

**Options.** None but the last was built.

| Option | Why not |
| --- | --- |
| Drop the run, as a donor does | The step would be lost, and the notice may not outlast another |
| Look for such moves in the first step, as unsharded donors do | A move that begins later would be missed |
| Digest the state before each step function, to compare in it | Every step would pay for a rare one |
| **Hold the request until the step function has returned** | The pieces, which are most of the bytes, are still written beside the step. The vote waits only until the share has been read |

**Fix.** `Session.holding_shares`.

**Test.** `test_a_save_for_a_notice_has_no_weights_that_the_step_function_had_moved`, in `tests/faults/test_lent_weights.py`. It failed first, with 1003 for 3.
