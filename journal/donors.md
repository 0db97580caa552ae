# Equal data comes from a live donor

**Built, and not merged.** It is the five commits of [`experiments/donors.patch`](experiments/donors.patch), for `git am`.
Their base is "Let a sharded job foresee that its new rank 0 starts again". No independent test has tried them.

## The problem

Every rank that carries `losses = []` or `count += 1` outside `state` is a [keeper](keepers.md). So each lost worker, and each machine that arrives, sends the job back to a checkpoint.
In a design review's pool under churn, such a script made 4% of its calm rate, and 88% with the same variables in `state`.
That review's trial copied from a donor what had been equal at the last search, and a kill cost 0.4 s for 17. But searches grow seldom, and it lost any difference that began after one.

## The design

One mechanism serves arrivals, notices and losses, with or without `balance` and shards. It adds no message, no view and no field of `View`.

1. **Each vote shows the data.** A worker digests the names that its last search found, by their paths and with no search. It also says how many names it needs.
2. **The ledger has what was equal:** the names on which all voters agree, and the span of ranks that need more. Those ranks and rank 0 are the keepers.
3. **The donor's snapshot holds those names,** written in place after the arrays. The new worker restores them as it would from a checkpoint. If it cannot, the job goes back.
4. **A copy is on probation.** The last commit showed the data before the last pass, and the donor gives it after that pass. So each vote must show it equal again, until one has all ranks. If one does not, the view ends before any commit or checkpoint, and the job goes back.
5. **A planned change compares first.** Before a resize, a swap or a leave with notice, all ranks search at one step, and the ledger records that. A shrink did so already.

| Gate | Why | Where |
| --- | --- | --- |
| Rank 0 stays a keeper | It could get `best` from a donor, and never write that model | `Common.keepers` |
| Nothing is shown beside unsaved data, data that the step function reads, or a sink that restored data stands for | A copy would lack it | `Carried._search` |
| No log, timing or data of the step function is shown | It is not compared whole, and the donor may be inside that function | `Carried._kept` |
| A rank that may make any call alone needs more | `getattr(rows, "append")` on one rank shows no write | `Foresight.calls_apart` |
| Nothing is shown if that takes over 1% of a step, except at a search or during a probation | Then all ranks are keepers, as before | `Donor.show` |
| After an unwarned loss, two survivors must have run the last pass, and one be no keeper | Otherwise the probation compares a donor with its own copy | `donors.at_hand` |
| While a rank has no vote, no keeper ceases to be one | The voters' agreement says nothing of it | `Showing.common` |

**The limit.** A rank's hidden change to named data is lost if that rank dies before its next vote. Under `balance`, that vote may be many passes away.
Its first hidden change to data that no search has named waits for a search. A program that carries nothing has [both limits](bugs/donor-lacks-the-change.md) today. One with a counter was spared them by its replays, and no longer is.

### What it asks of the protocol

| Between | What |
| --- | --- |
| Worker and agent | `Findings.shown`. `Go.shows` forces it. `Donate` has the names, and the step of the ledger's last check |
| Agents and leader | `Vote.showing`, which merges in any order and with repeats. `Past.common` in each directive |
| Ledger | A last field, `common`, in `StateCheck` and in `Commit`, where it is None unless it changes. An older ledger reads as having nothing in common |
| Leader | `recovery/donors.py`: `at_hand` says what a view may take, `doubt` judges a step's votes, and `EndOfView.spoils_workers` goes back |
| Snapshot | One carried blob, which begins with `DONATED`. It travels with the state, and `admit_worker` is unchanged |

A redesign of admission must keep three things. The blob comes from the same worker and step as the rest of `state`.
Whatever lets a worker in or changes a rank sets `StateChecks.has_copies`, as `note_view` does now. And `doubt` runs before a step's votes lead to any entry.
Point 5 uses the closing vote that ends a view. With no such end, it can be a forced search in a running step, since a `Commit` carries the same record.

## Options that lost

Only the first was built, in the trial. The rest lost by reasoning, or by a test where that is said.

| Option | Why not |
| --- | --- |
| Equal as of the last search | It loses a difference that begins later |
| Equal at the last commit, with no probation | A donor's own change in the last pass spreads to the copy. With `doubt` switched off, a test on real processes and the simulator both show that |
| Any two survivors as witnesses | Built first, and wrong: after `if job.rank < 2: rows.clear()`, ranks 0 and 1 gave their list to rank 2. A test failed, and now passes |
| One digest for all of a rank's data | Rank 0 usually has more, and could then be neither donor nor witness |
| Read equality from `Keepers` | It folds all names past eight into one, leaves out copies, and is recorded only at checks |
| Mark a rank with calls of its own as foreseen | That would make a shrink replay, which it does not today |
| A late follower is a keeper | A lost machine is first late, so each silent loss would replay. It would save nothing either, since a dead rank's passes never run |
| Give up copies by a `Trial` | A checkpoint of that step, with the wrong data, can be agreed first |
| Keep the search's objects, to digest them again | It keeps data alive, and misses a variable that is rebound |

## Measured

One run each, on a host with a load of about 60. The script is a small Llama with Muon, AdamW, an EMA, validation, a bar and a best checkpoint. Its list of losses, count of tokens and best loss are plain variables.
Its pool began with two machines. Two came, the second was killed, another came, and one in the middle left with notice. A replayed step is one whose pass rank 0 ran twice.

| Job | Steps | Replayed | Rank 0's end, beside an unbroken run's |
| --- | --- | --- | --- |
| Plain | 100 | 0 | The same weights, count of losses, tokens and best loss |
| Compiled | 200 | 0 | The same |
| Sharded | 100 | 0 | The same weights |
| `balance` | 100 | 0 | As the plain one. **It finished before the notice took effect** |

These runs came before the last changes to the digest of a list. All but the compiled one came before the stricter witness too. The same pool was not run without the patch.

A vote's digests of a list, a count and a best score take about 0.4 to 0.7 ms of CPU, and 4.4 ms if the list has 100,000 floats.
**So an unwarned loss is cheap only from steps of about 60 ms, or 0.45 s with such a list.** Arrivals and notices need no such step. The first version took 0.9 ms, since it read each frame twice.
A wrong guess: the encoder takes each integer by itself, so one of them in the long list made it too slow for a step of 1.5 s. Flat lists now have a path of their own.

## A bug that the simulator found

It is in the rule of 0.6.0 too. A donor took its data for known to the leader once it had digested it and run another pass. But no check is recorded while a follower owes passes.
So a follower gave its state to a new worker of its own machine, with no carried data, and that rank ended with a count of 10 for 15.
A donor now counts a name only if the ledger has a check from that step on. That fix is merged by itself, with [a test on real processes](bugs/data-begun-beside-a-follower-is-lost.md).
The patch was then rebased onto it, and only that test and mypy have run on it since.

## Tested

| Tests | Outcome |
| --- | --- |
| `interface/test_equal_data.py`, 26 on real processes: kills, a middle machine with and without notice, each gate, 100,000 items, a copy as donor, a resume | Pass |
| `faults/test_arrivals_with_data.py`: arrivals and a notice, with data too large for each step, with and without `balance` | Pass |
| Seven rules, each switched off in turn | Six fail a test. With the gate for logs off, its test still passes, presumably since the probation covers it |
| The simulator's `donors`, seeds 0 to 499, and `keepers`, 0 to 99 | Pass. The first has only 124 copies in all |
| Its six planted bugs, in the order of `BUGS` | Caught, at seeds 43, 26, 13, 550, 13 and 163. Those are not yet in `seeds.json` |
| The older tests of keepers, first changes, carried data, data that is read, the self-test, and `tests/protocol` | Passed unedited, on earlier versions of the patch |

No test is known to fail. The simulator models the worker, so the worker's gates have only the tests on real processes. `test_released_runs.py` was cut off by a time limit, with no failure by then.

**Not run:** the ratchet as a whole, the Trainer, `tests/programs`, most of `tests/faults`, the simulator's other scenarios, upgrades, and the rate under churn.

## Missing

- **Data that the step function reads** still sends the job back at each new worker, even if it is equal. A `global_step` that it uses is such data.
- A list of timings on all ranks, or a sink behind a flag, makes them all keepers. So does a test of the rank that the source cannot settle, such as one of `local_rank`.
- A job with steps of a millisecond, whose only data is a flag that was set once, still replays at a kill.
- During a replay nothing is known to be equal, so another fault or arrival goes back again. A job of one worker still replays to grow, and one of two when either is lost.
- A name that first changes in the very pass before a copy costs one replay.
- The simulator's `donors` has no shards, and its data is one name.
- `state/outside` and `worker/skipping` have 13,155 of their 13,266 lines with the patch.

## Next, in order

1. Apply the patch, and run the whole suite and the ratchet. The ledger's entries have grown, so look at the tests of their size and of stored runs. Record the planted bugs' seeds.
2. An independent test: 20 new scripts through arrivals and losses, with every rank's data compared. Try aliases between common and own data, generators, `break`, and a loss after the loop.
3. A stock Trainer script, and the rate under churn beside the tuned script. The aim is 95%.
4. Let a donor supply data that the step function reads, if all of it is common. The new worker's proof then checks it.
5. Cut the fixed cost, of which `find_roots` was a third, and stop digesting values that cannot have changed.
6. Compare during a replay too, so that churn cannot restart one.
7. Write the changelog's lines. `status` has a new field, `keepers`, and the log's line names fewer ranks.
