# Two machines that erred at once stopped the job, and neither was named

**Found by** an independent test, in which the program planted the faults.

**How it showed.** Two of five machines each flipped another bit at one step. The job exited 4 with no suspect.

**Cause.** A finding could name only one machine.

**Fix.** A `Finding` lists the `others` that were outvoted with it, on states or slots. Each state needs its own evidence of a fault, and no suspect gets a rank of the others.

**Tests.** `test_three_sound_machines_outvote_two_faulty_ones`, `test_flips_that_follow_two_ranks_are_the_programs` and `test_two_machines_with_wrong_slots_in_one_step_both_become_suspects`.

**Cost.** `Finding` has a new field with a default.

**Left.** The job still exits 4 if two states are wrong alike, if two of a slot's three machines err, or if two machines have wrong pieces.
