# A shrink could send away the only machine with the state

**Found by** an independent test of resizes.

**How it showed.** A spare had just taken the first place, and the job was resized to one machine. The machine with the live state and
the checkpoints exited 0. The job went back to step 0, or exited 4 if its initial state was not seeded.

**Cause.** A shrink kept the first places, whatever they held. The view could then name a machine as a donor and order it to exit.

**Fix.** A shrink keeps first the machines that have a trusted state, and then those that have a checkpoint. If the state must still come from
machines that leave, they stay as spares. No dismissed machine is a donor.

**Test.** `test_a_shrink_keeps_a_machine_that_has_the_state`. Before the fix it failed without `balance`. With `balance` it passed,
since resizes had just been made to wait for every follower.

**Cost.** Ranks may be renumbered by a shrink that would have kept them.
