# A faulty machine that returned with a new name and address kept its spoilt steps

**Found by** an independent reading of the manual's limits. It is the rest of [that find](new-dir-forgets-steps-in-doubt.md), and describes any replaced pod.

**How it showed.** A machine spoilt step 3. It was resumed on another address, and outvoted at step 10. The review began where it had come back and passed, and the job exited 0 with a wrong model.

**Cause.** The ledger guessed who a newcomer might be.

| A newcomer inherits the steps in doubt of | Result |
| --- | --- |
| Those that have left a host of its name or address | The first fix. A new pod has neither |
| Any that have left, until as many have come | The second. A machine that came back to a full job inherited nothing, and the job exited 0 |
| All that have ever left, unless its hardware is another | Chosen. It guesses nothing |

**The hardware id** is a digest of the board's UUID. `/etc/machine-id` comes with an image, and a boot's id changes at each boot, so neither shows that two hosts differ. Nor does a virtual machine's UUID, since the next one may run on the same host. So most clouds give no id.

**Cost.** Without an id, a newcomer that is outvoted within its first 32 audits may have the whole run reviewed. Up to two more checkpoints are kept, since the members' own steps need theirs too.

The ledger works out which checkpoints exist. With the new rule, one of 0.6.0 would name files that 0.6.0 has deleted. So `protocol/old_audits.py` keeps the guess for that alone.

**Left.** Without an id, two pods that keep their names and folders and exchange their hosts count as the machines that they were. To count every restart as an arrival would put the whole run in doubt after any resume.

**Tests.** `test_a_machine_that_returns_to_a_full_job_keeps_its_earlier_steps_in_doubt`, on real processes, and those on newcomers in `tests/audits/test_audit_rules.py`.
