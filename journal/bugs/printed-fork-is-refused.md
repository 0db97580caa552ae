# Messages named a fork that `fork` refuses

**Found by** an independent test, after `fork` had begun to refuse a step whose state the ledger lacks.

**How it showed.** With a state of 24 MiB, the error for a missing checkpoint advised a fork at that very step, and the halt for a last pass's modes one at the step before. Both forks exited 2. The second's refusal also offered the step that had just been ruled out.
By reading, the advice for unmatched passes had the same fault, and so had any advice for an uncommitted step whose state only a trial had recorded.

**Fix.** They ask `History.fork_point`, or the recorded steps that it goes by.

**Tests.** `test_the_fork_that_a_missing_checkpoint_names_leads_to_its_step` and `test_the_fork_that_the_modes_of_a_last_pass_call_for_is_accepted` in `tests/postmortem/test_rebuilt_states.py`.
