# Equal data comes from a live donor

## The problem

Every rank that carries `losses = []` or `count += 1` outside `state` is a [keeper](keepers.md). So each lost worker, and each machine that arrives, sends the job back to a checkpoint.
In a design review's pool under churn, such a script made 4% of its calm rate, and 88% with the same variables in `state`.
That review's trial copied from a donor what had been equal at the last search, and a kill cost 0.4 s for 17. But searches grow seldom, and it lost any difference that began after one.

## The design

One mechanism serves arrivals, notices and losses, with or without `balance` and shards. It adds no view and no field of `View`.

1. **Each vote shows the data.** A worker digests the names that its last search found, by their paths and with no search. It also says how many names it needs.
2. **The ledger has what was equal:** the names on which all voters agree, and the span of ranks that need more. Those ranks and rank 0 are the keepers.
3. **The donor's snapshot holds those names,** written in place after the arrays. The new worker restores them as it would from a checkpoint. If it cannot, the job goes back.
4. **A copy is on probation.** The last commit showed the data before the last pass, and the donor gives it after that pass. So each vote must show it equal again, until one has all ranks. If one does not, the view ends before any commit or checkpoint, and the job goes back.
5. **A planned change compares first.** Before a resize, a swap or a leave with notice, all ranks search at one step, and the ledger records that. A shrink did so already.
6. **A replay compares too.** A replayed step passes only once the ledger has what its votes had in common. That takes an `Alike` entry whenever it changes.
7. **A job with a keeper saves sooner,** as [a job of two does](catching-up.md), since the loss of rank 0 still costs a replay.

| Gate | Why | Where |
| --- | --- | --- |
| Rank 0 stays a keeper | It could get `best` from a donor, and never write that model | `Common.keepers` |
| Nothing is shown beside unsaved data, a sink that restored data stands for, or data that the step function reads and that is not compared | A copy would lack it | `Carried._search` |
| If the step function can read some of the data, a name is shown only if its digest is what it was before that function ran | Survivors that have all run it twice would be equal and wrong. This doubles the cost | `Donor.show` |
| The tripwire stays on beside such data | Or a first change to more of it would wait for a search | `SelfCheck.begin_pass` |
| Before a rank shows anything, it checks that all unnamed data is unchanged | [Or a first change to it would wait for a search](bugs/a-first-change-waits-for-a-search.md) | `FirstChanges` |
| In a replay, the keepers of the last new step stay keepers | The ledger knows that such a rank's data will differ, which its votes do not yet show | `donors.found_in` |
| No log, timing or data of the step function is shown | It is not compared whole, and the donor may be inside that function | `Carried._kept` |
| A rank that may make a call alone needs more, unless that only prints to the terminal, opens a file or ends the process | `getattr(rows, "append")` on one rank shows no write | `Foresight.calls_apart` |
| Nothing is shown if the digests take over 1% of a step, or that check 2%, except in a view's first steps, at a planned change or during a probation | Then all ranks are keepers, as before | `Donor.show` |
| After an unwarned loss, two survivors must have run the last pass, and one be no keeper | Otherwise the probation compares a donor with its own copy | `donors.at_hand` |
| While a rank has no vote, no keeper ceases to be one | The voters' agreement says nothing of it | `Showing.common` |

**The limit.** A rank's own change is lost if that rank dies before its next vote. Under `balance`, that vote may be many passes away.
A program that carries nothing has [that limit and a wider one](bugs/donor-lacks-the-change.md).

### What it asks of the protocol

| Between | What |
| --- | --- |
| Worker and agent | `Findings.shown`. `Go.shows` forces it. `Donate` has the names, and the step of the ledger's last check |
| Agents and leader | `Vote.showing`, which merges in any order and with repeats. `Past.common` in each directive |
| Ledger | A last field, `common`, in `StateCheck` and in `Commit`, where it is None unless it changes. `Alike` in a replay. An older ledger reads as having nothing in common |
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
| Keep a replay's comparisons in the leader's memory | A new leader would not know that copies are on probation |
| Count the step function's calls as a rank's own | Built first. `for part in step.parts` made every rank of a `job.steps` program a keeper |
| Compare a list with its last copy by `==` | It takes 1 for 1.0, and 0.0 for -0.0. The items' addresses are compared instead |
| Keep the search's objects, to digest them again | It keeps data alive, and misses a variable that is rebound |

## Measured

All on four cores of a busy host, one run each. A pool began with two machines, and two came. Then rank 1's was killed, and another left with notice.
The script is a small Llama with Muon, AdamW, an EMA, validation, a bar and a best checkpoint. Its count of tokens, best loss and list of over 100,000 losses are plain variables.

| Job | Views that went back | Rank 0's end, beside an unbroken run's |
| --- | --- | --- |
| Plain, compiled, sharded | None | The same weights, sum of losses, tokens and best loss |
| A stock Trainer, with evaluation, saves, early stopping and TensorBoard | None. It carries nothing | Not compared |
| The same, with a callback that keeps a count and a list | All three, until data that the step function can reach was given. Then none | Not compared |

| CPU time of a vote's digests | At first | Now | What gained it |
| --- | --- | --- | --- |
| A short list, a count and a best score | 0.53 ms | 0.075 ms | A variable is read by itself, with no `find_roots`, and a scalar needs no encoder |
| A list of 100,000 floats, by itself | 4.4 ms | 0.65 to 1.5 ms | Only what was appended is encoded. The rest is one copy and one `memcmp` |

**So an unwarned loss is cheap from steps of about 8 ms, or 0.1 s with such a list,** and twice that if the step function can read the data. Arrivals and notices need no such step.
[The watch for first changes](bugs/a-first-change-waits-for-a-search.md) comes on top, with a share of its own.
A wrong guess: that this cost was why a kill beside a flag that was set once still repeated 207 slots of 240. The program's own `os.kill` on one rank had made that rank a keeper. It now repeats 1.

### Under churn

`benchmarks/ordinary_churn.py` plays the bad hour on 8 machines at ten times the speed, without `balance`, with the default period of checkpoints. Steps take about 0.4 s.
The ordinary script has a `global_step` that its step function reads, and a list of losses. Both scripts run at once, and all ended in a fixed pool's digest.

| Code | Seed | Tuned script's steps | Ordinary script's | Share |
| --- | --- | --- | --- | --- |
| Donors, also in a replay | 1 | 632 | 552 | 87.3% |
| And a job with a keeper saves sooner | 1 | 558 | 493 | 88.4% |
| And a checkpoint's cost leaves out its step's compute | 1 | 589 | 570 | 96.8% |
| The same | 2 | 620 | 606 | 97.7% |

Each row is one run, and the load moves the counts between rows. Seed 1 is the hour that the changes were made for.
Its gap was one unwarned loss of rank 0: three machines replayed 50 steps, while five more waited for them to finish.
Saving sooner gained nothing by itself, since a checkpoint's time included its step, and the next is due after 50 times that.
What early checkpoints cost with a large state was not measured. What point 6 gains by itself was not timed either: its test counts two runs of a pass for three.

## A bug that the simulator found

It is in the rule of 0.6.0 too. A donor took its data for known to the leader once it had digested it and run another pass. But no check is recorded while a follower owes passes.
So a follower gave its state to a new worker of its own machine, with no carried data, and that rank ended with a count of 10 for 15.
A donor now counts a name only if the ledger has a check from that step on. That fix has [a test on real processes](bugs/data-begun-beside-a-follower-is-lost.md).

## Tested

| Tests | Outcome |
| --- | --- |
| `interface/test_equal_data.py`, on real processes: kills, a middle machine with and without notice, each gate, data that is read, 100,000 items, a copy as donor, a loss in a replay | Pass |
| `faults/test_arrivals_with_data.py`: arrivals and a notice, with data too large for each step | Pass |
| Ten rules, each switched off in turn | Nine fail a test. With the gate for logs off, its test still passes, presumably since the probation covers it. The digest before the step function fails only a unit test, since the probation caught each program that was tried |
| The simulator's `donors`, which also strikes replays, and its seven planted bugs | Pass, and all are caught. `seeds.json` has their seeds |

The simulator models the worker, so the worker's gates have only the tests on real processes. Its `donors` has no shards, and its data is one name.

## Missing

- A list of timings on all ranks, or a sink behind a flag, makes them all keepers. So does a test of the rank that the source cannot settle, such as one of `local_rank`, around a call that may change data.
- So does a Trainer's callback whose attributes the script names after training, since the step function can reach the methods that set them.
- A long list of dicts or tensors is encoded whole at each vote, so it soon takes over 1% of a step.
- Data that is too large for each step is not compared in a replay, even at a notice. Only a sharded pool under `balance` grows during a replay.
- A job of one worker still replays to grow, and one of two when either is lost.
- A name that first changes in the very pass before a copy costs one replay.
