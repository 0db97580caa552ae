# A faulty machine that returned with a new name and address kept its spoilt steps (partly open)

**Found by** an independent reading of the manual's limits. It is the rest of [that find](new-dir-forgets-steps-in-doubt.md), and describes any replaced pod.

**How it showed.** A machine spoilt step 3. It was resumed on another address, and outvoted at step 10. The review began where it had come back and passed, and the job exited 0 with a wrong model.

**Cause.** A newcomer inherited the steps in doubt only from its own host.

**Fix.** It inherits from all machines that have left, until as many have come in their places.

**Tests.** `test_a_machine_with_a_new_name_and_address_keeps_its_earlier_steps_in_doubt`, on real processes. One case of `test_a_machine_with_a_new_home_keeps_the_audits_of_its_host` had asserted the gap, and now asserts the earlier step.

**Cost.** A longer review for any newcomer that takes a place, and an older checkpoint is kept. If that was deleted while the job was smaller, the review begins at an earlier one, or at the first step.

**Left.** The machine inherits nothing if it comes only after others have filled all places. That has an expected failure in `tests/audits/test_audit_rules.py`.
To let every newcomer inherit from all that have ever left was not built. Each one's review would then go back to the job's first lost machine.
