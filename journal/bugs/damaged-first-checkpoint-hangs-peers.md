# Workers waited for ever for a first state whose copy was damaged

**Found by** seed 12 of `test_each_worker_that_asks_for_the_first_state_is_answered`, in the simulator. It was not tried on real processes.

**How it showed.** One machine could not read its checkpoint of step 0. The workers of the two machines that had asked it for that state got no answer.

**Cause.** That machine told only its own workers. The others' patience never ran out either, since each tick asked again, which counted as movement.

**Fix.** A machine whose read fails offers the byte that means no copy. A peer asks once in each view, so it gives up on silence after a minute.

**Tests.** That test, and `test_a_machine_that_says_nothing_of_its_damaged_copy_is_given_up`, in `tests/simulation/test_first_state_stories.py`. Both failed before.

**Cost.** A peer that already has the list of blocks when the damage shows waits that minute.
