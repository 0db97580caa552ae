# A follower's pass could go uncompared

**Found by** reading, and then by the simulator: `followers` seed 415 ended with "a5 supplies a step, and missed its pass".

**The danger.** A follower compares what its pass did to the layers with the vote of the machine that supplies the step. If all of that machine's workers
were restored at that very step, they ran no pass, and the vote has nothing to compare with. Such a machine has to vote while another follows.

**Where that cannot happen.**

- A machine with no trusted state is `behind` in a view that may cover. Either all of those follow, or nobody does and the step waits for every rank. Then the
  late machine votes itself, and its pass is compared in the tally.
- A machine that has caught up contributes only from the step after the one whose state it has. By then it has run a pass.
- On a machine with a surviving worker, that worker's pass is in the vote.

Six tries on real processes and 1,500 seeds did not reach it.

**Cause.** A step that *recalls* followers, for an overdue checkpoint or resize, was added later. It takes back a machine that has only just joined, and
still goes on without those that have not. That alone is harmless, since a machine with no state has no pass to compare. But the leader let such a
machine go as soon as it joined. It could then get an older state, from a peer that lagged or had yet to hear of the last commit, and run the pass that the
recalled machine had missed. To do harm it would also have to fetch that step from that machine, which was not seen.

**Fix.** A machine that joins during a step that recalls is held back until that step has ended. By then every peer has at least that step's state.
It costs a newcomer the rest of one step. Waiting for its next heartbeat would not do: with frequent checkpoints every step may recall.

**Test.** `test_a_newcomer_gets_no_state_during_a_step_that_recalls_another`. The referee used to refuse any vote without a pass while a machine followed,
which a recall makes legal. That rule cannot come back, so it has that one exception: every follower must be held back with no state. And none of them may
get an earlier state afterwards, in any view, unless the whole job goes back before that step.

**The fix that was not made.** A follower could refuse such results and ask another machine. With two machines there is no other, and it would start afresh and lose its passes.
