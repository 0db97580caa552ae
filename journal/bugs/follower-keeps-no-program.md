# A machine that entered as a follower kept no copy of the program

**Found by** a design review.

**How it showed.** A job with `balance` and no shared folder grew from two machines to three. With the first two agents' folders gone and the script edited, `replay` ran the edited script and failed.

**Cause.** `Follower.restore` was a second admission beside `StateTransfer`'s, and lacked `keep_program`. It also told the worker that the job had one machine, and did not forget what a lost first worker had collected.

**The fix.** `protocol/member/admission.py` admits every worker.

**Test.** `test_a_machine_that_entered_as_a_follower_keeps_the_program_too`, in `tests/postmortem/test_editions.py`, on real processes.
