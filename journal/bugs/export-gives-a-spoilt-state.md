# `export` gave a state that a review had proved wrong

**Found by** a design review, on real processes.

**How it showed.** One machine added wrong gradients from step 20 on. The review failed, the job exited 4 and `verify` exited 1. `export` then exited 0 with 28 where 26 is right.
So did `load_state` and `load_sharded`. A `fork` past the wrong step made a job that knew nothing of the fault.

**Cause.** The readers asked whether a second worker had matched a state, each in its own words, and never asked about suspects.

**Fix.** `postmortem/doubts.py` answers both questions for all of them. A state is in doubt past the step at which an open review begins, or past the last that a failed one had repeated.
It is read only by its number, with a warning, and never forked. The ledger has that last step only in the halt's advice, so it is taken from there, which serves older runs too.

**Test.** `test_no_reader_gives_a_spoilt_state_unasked` in `tests/faults/test_wrong_states.py`.

**With no third machine** nobody is a suspect, so the readers still gave the newest checkpoint. That halt now has a cause of its own, and the states after the fork that it names are in doubt.
We did not do the same for every halt that names a fork: a program that is not deterministic gets one at any resume, and could then export nothing.
The test is `test_no_reader_gives_a_state_that_a_dispute_of_two_machines_puts_in_doubt` in `tests/audits/test_audited_jobs.py`.

**What is left.** That doubt ends once a resume goes on, since the program may have been the cause, and `--audit 0` is the way past it.
