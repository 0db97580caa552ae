# Can a follower's pass go uncompared?

**Found by** reading. The manual stated it as a limit, and six tries on real processes did not reach it.

**The suspicion.** A follower compares what its pass did to the layers with the vote of the machine that supplies the step. If all of that machine's workers
were restored at that very step, they ran no pass, and the vote has nothing to compare with.

**Why it does not happen.** Such a machine would have to vote while another follows.

- A machine with no trusted state is `behind` in a view that may cover. Either all of those follow, or nobody does and the step waits for every rank. Then the
  late machine votes itself, and its pass is compared in the tally.
- A machine that has followed contributes again only from the step after the one whose state it has. By then it has run a pass.
- On a machine with a surviving worker, that worker's pass is in the vote.

**Test.** The simulator's referee now fails any run in which a machine that ran no pass votes while another follows. None of 1,500 `followers` seeds did so.
The `forks` scenario has the one exception: at a fork's first step no machine has run a pass, so there is none to compare.
This is an argument and a search, and no proof. The limit is gone from the manual.

**The fix that was not made.** A follower could refuse such results and ask another machine. With two machines there is no other, and it would start afresh and lose its passes.
