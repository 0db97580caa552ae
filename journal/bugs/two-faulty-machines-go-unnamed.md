# Two machines that err at once stop the job, and neither is named

**Open.** It was found by an independent test, in which the program planted the faults.

**How it shows.** Two of five machines each flip another bit at one step. The job exits 4 with no suspect, though three machines agree. The fork that it prints ends with the right model.

**Cause.** `leader/odd_states.py` makes a finding only if a single machine explains the difference. Two odd ranks are far more often the program's doing. For slots, `Verdict.blames_program` likewise gives up
once a machine is both outvoted and upheld, or a slot has no majority.

**Mended in part.** If a minority of the machines differ in their states, the halt's message names them. They do not become suspects, and wrong slots are still unnamed.

**Tests.** `test_two_machines_that_differ_from_three_are_both_named` passes. `test_three_sound_machines_outvote_two_faulty_ones`, in `tests/open/test_two_faulty_machines.py`, is expected to fail. Neither covers slots.
