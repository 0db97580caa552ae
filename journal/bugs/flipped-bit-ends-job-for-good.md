# After a bit flipped in one rank's state, the job ended and blamed the program

**Found by** an independent test, in which the program planted the fault.

**How it showed.** The job exited 4 at the next comparison of the states, and named two ranks, though three of four agreed. Every resume on sound machines exited 4 too.

**Cause.** The tally halted at the first two votes that differed. And a large state is not compared at every step, so the damaged rank's gradients may have been committed by then.

**Mend.** The votes are counted, the machine is named, and its steps are replayed. If none is wrong, the job goes on. [Faulty hardware](../faulty-hardware.md) has the design.

**What stays, by design.** If a wrong sum was committed, no resume gets past it. The job and each resume name the machine and the first wrong step, and print the fork. The original case is of this kind: 4 MiB, and steps of
a few milliseconds. Its check wants the resume itself to finish, and so still fails. Its fork, at step 71, ends with the control's digest.

**Tests.** `tests/faults/test_wrong_states.py`. All 20 failed before the mend.
