# A newcomer with other bits stopped the job, if its first step was dealt again

**Found by** an independent test on real processes: a pool with `balance`, some of whose newcomers add 0.001 to their gradients, among losses and changes of leader.

**How it showed.** The job exited 4 with "a retry gave other bits", and advised a fork at step 0. It should have turned those machines away. No wrong sum was committed.

**Cause.** An [entrant's](../entrants.md) slots go into the sums before its proof is judged. An agent forgot such sums only if the unproven machine had left. Here it stayed, and a new dealing gave it other slots,
so the second sum differed from the first. That calls for a trial, before which no newcomer is turned away, and the replay then had the same machines. A follower proves itself before it has slots, so `balance` had hidden this.

**Fix.** An agent also forgets a step's results when the step is dealt again, if any came from a try in which a machine owed a proof.

| Option | Why not |
| --- | --- |
| Forget them at every new dealing beside such a machine | Results from before it came are sound, and they show a new worker that lacks data |
| Turn newcomers away before that trial | [That went on for ever](retry-beside-a-faulty-machine.md) where the program had hidden data, and it would still cost a replay |

**Cost.** Survivors compute their slots again if a machine is lost in an entry's step after one of that step's sums is complete.

**Test.** `tests/simulation/test_odd_entrant_stories.py`. All three seeds halted without the fix.
