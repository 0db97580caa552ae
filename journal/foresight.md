# A rank counts as a keeper before its first change

**Problem.** With `if job.rank == 0 and step.number % 1000 == 999: rows.append(...)`, rank 0 became a [keeper](keepers.md) only once a check had seen the first row.
If it was lost before that, the job exited 0 without the row. [No survivor can know of such a change](bugs/donor-lacks-the-change.md), so the job must decide beforehand.

| Option | Outcome |
| --- | --- |
| A replay at every fault | Exact, and it is `--recover origin` or near it. Programs that carry nothing would lose their cheap faults |
| A worker notes the lines that it has run, where its agent can read them | Not built. The note is lost with the machine, and each line would still have to be judged from the source |
| Any write in the loop counts | Not built. The donor already tells of what all ranks change, and a switch at step 100,000 would make each earlier fault a replay |
| A write counts if a test of the rank leads to it, on the ranks that may pass that test | Chosen |

**How.** `state/outside/foresight/` reads the loop, the step function and the program's own functions that they name, once for each rank and size that a worker has.

- `branches.py` works out the tests for this rank, through variables, arguments and results. So `job.rank == 0` costs the other ranks nothing. A test that the rank affects but does not settle counts on every rank. So does all of the step function, since its records are the rank's own.
- `targets.py` looks each target up in the census. That is what spares a logger: a write counts only if it goes to data outside the state that the program had when its loop began, or to a variable that outlasts a pass.
- The names travel among a check's keepers, with a prefix, so the ledger's format is the same. They hold up no shrink. A name is dropped once a search has judged that data.

**Wrong guesses.** Of 34 programs in `tests/programs`, the first version marked five. Two of those were marked on all ranks, since the loop's own head seemed to depend on the rank.
One of them was also marked for `self.w -= ...`, which changes the state in place. Both causes are mended. Of the other three, two do carry that data.
The third keeps a list of futures, which the first search after its use finds to be no data.

**The price.** Such a rank's loss costs a replay from the start, even if the change never comes. Indexing 600,000 characters of source took 0.4 s, in a single run on a busy host. Files past the first 500,000 are not read.

**Limits.** It is a reading of source, and no proof. [The known issue](bugs/donor-lacks-the-change.md#foresight) has what it misses.

**Tests.** `tests/interface/test_first_changes.py`, `tests/state/test_foresight.py`, and the simulator's `keepers`.
