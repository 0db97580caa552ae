# Keepers: a rank that carries data never begins afresh

**Problem.** After a worker was replaced, `total += loss` began at 0 and `rows.append(row)` with an empty list, and the job exited 0.
[The bug](bugs/ranks-own-data-lost.md) weighs four ways.

**Decision.** Every rank that carries saved data is a *keeper* of it. For each name, votes merge the lowest and the highest such rank, and the highest with a value that no lower rank has. (One flag for any difference refused a shrink for a sum that only rank 0 resets.) Each recorded check
of the state has that. A view keeps live workers only if every keeper's worker lives and keeps its rank. Otherwise the job goes back to a checkpoint, which gives each rank its own data.
`--recover lossy` turns all of it off.

| Event | Outcome |
| --- | --- |
| A rank that keeps nothing is lost | No replay |
| A keeper's worker or machine is lost | A replay from the last checkpoint |
| Its machine, or an earlier one, leaves with notice | The job saves first, so the replay is one step |
| Its machine is late, under `balance` | The others cover for it |
| A rank is added | A replay, if all the others keep something. It gets what they agree on |
| The last ranks go, and have only what a lower one has too | No replay |
| A resize or a resume would lose a rank's own data | Exit 2, with the name |
| The job would shrink to such a size by itself | It waits for machines, and gives the name as the reason |

These have no keeper: a variable that each pass sets before it reads it, a number that is a timing, and what only the step function changes, unless the loop or the code after it names that.
The last keeps a cache cheap, and a list of predictions whole. A copy that a new rank took from the others counts as equal until that rank changes it. Without that, rank 0's list of losses
would have stopped a job that grew from one worker from ever shrinking again.

**Logging must not stop a shrink.** As first built, `spent += time.time() - t0` did, and so did a tokenizer's padding. Of the 17 programs in `tests/programs` that carry data, 4 were refused on fewer workers.
Now only `collects_rows` is, rightly. Three rules did that, and each reads the user's intent from the source:

| Data | Rule | What it gives up |
| --- | --- | --- |
| A timing: all that the source puts there is arithmetic on a clock's readings (`timings.py`) | A number has no keeper, since no replay gives it back. A container has, but may differ between ranks. With none, it lost the losses that a lambda had put beside the times | A new worker begins such a number afresh. A duration that comes through the program's own function is not recognised, and is kept like a result |
| A library's object that the program only calls | It has keepers, but may differ between ranks | A departing rank's own results in such an object |
| What the step function gathers, and the running code only prints | The same | The lines that a departing rank would have printed |

**A keeper must be known in time.** Searches grow seldom, so rank 0's first row at step 1,000 could go unnamed for hundreds of steps. Two things shorten that.
At each check of the state, `worker/glance.py` reads the running code's variables, one level deep, and calls for a search when one first changes.
And a donor searches before it gives its state, and refuses if it has data that it has not yet reported. A change that one rank alone makes is [foreseen](foresight.md).

| Other option | Why not |
| --- | --- |
| Only the lowest rank that fills a container keeps it | It was built first, since nearly every script has a counter, and each of its faults would be a replay. It left the sum and each rank's own rows wrong, and needed a second rule for numbers |
| Copy equal data from the donor | That the lost rank's data was equal is known only as of the last search, so it is not exact. [Built later](donors.md), with a comparison in each vote |
| A job that shrinks by itself goes on, and warns | [Built](bugs/pool-halts-without-a-keeper.md), and it lost rows with exit 0 |
| Compare ranks by the search's samples | They have only a list's ends. So each search now digests all carried data, at about the cost of encoding it for a checkpoint |
| No keepers in a job that also has data which cannot be saved | It lost the saved data in silence. Such a job now replays from its first step within its first minute, and later exits 2 by name |

**The price.** A script with any counter outside `state` pays a replay for each lost or added worker. Data that differs between ranks also keeps a pool from shrinking.
The log says both at once, with the remedy. No figure was measured. The examples, the Trainer and the benchmarks' programs carry nothing.
`--self-test` in a new job that has keepers restarts all ranks, as a fault would.

Under `balance` a new worker can get its state within a view, so there the leader also ends the view when a heartbeat shows a keeper without a state.

**Can a sole keeper be forgotten?** A check that lacks a name drops it, so one that the others made while they covered for its keeper would do that. None was found to happen.
A keeper that is only late owes passes, and then no check is recorded. One that has died or been replaced has ended the view, and the next roll call goes back before any vote.
Five layouts on real processes, and 1,800 seeds of the simulator, showed no such loss.

**Tests.** `tests/interface/test_keepers.py`, `test_sole_keepers.py` and `tests/faults/test_lost_keepers.py` use real processes. In the simulator's `keepers`, rank 0 alone collects rows, and two planted bugs are caught.
Those seeds found [a loss](bugs/moved-worker-lacks-its-data.md), and [a wrong request](bugs/survivor-asked-for-an-earlier-state.md). It has no keeper of another rank, and so no refused shrink.
