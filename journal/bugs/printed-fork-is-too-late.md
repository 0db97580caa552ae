# After a failed proof, the printed fork can keep a lasting fault's steps

**Fixed.** It was found by an independent test, in which the program planted the fault.

**How it shows.** Rank 0 has wrong gradients from step 3, and no audit has met them. The job is stopped at step 6 and resumed. At step 9 another worker dies, and its successor disagrees with rank 0, its witness.
The job exits 4, and prints a fork at the first step of its replay. That fork exits 0 with a wrong model.

**Cause.** A trial replays from the newest checkpoint, so the first step that it finds wrong need not be the first that is. It makes no finding, and so no review goes further back.
With audits, the message also named a safe step. Without them it did not say that earlier steps may be wrong.

**Fix.** The printed fork is at the last step that audits vouch for, and with none at the job's first. That can give up much sound work.
The message at first offered a later fork if `samestep replay` confirmed the steps between. An independent test got a wrong model that way, since a replay may begin at a spoilt checkpoint.
A finding against the witness, and a review of its slots, would find the exact step. That was not built.

**Test.** `test_the_fork_after_a_failed_proof_lies_before_a_lasting_fault`, in `tests/open/test_faulty_hardware.py`, with audits and without.
