# Changing the machines without a roll call

This is piece 2 of [roles and dealings](roles-and-dealings.md).

## The problem

Each departure, arrival or resize between two steps was a full recovery. All machines answered a roll call, got the whole list of machines, reported their programs, were told
that those agreed, and closed every connection. That is three rounds through the leader, and a list whose bytes grow as the square of the machines:
a design review measured 18 MB from the leader and 74 KB of ledger for one view of 1,000. A machine that had just fallen silent held the roll call up, too.

## A vote stands for an answer

A roll call exists to learn which state each machine holds, and to stop it there. A machine whose vote was just committed has told both: it holds the next step's state,
and does nothing with it unbidden. So `recovery/change.py` is a roll call in which such votes stand for answers. It asks only the machines that leave, follow or are not yet trusted.
The plan is still made by `RollCall.decide`, and is used only if it goes on from the live state with the same rank 0. Otherwise the roll is called after all.

| What a roll call gave | What gives it in a change |
| --- | --- |
| Each machine knows of the commit before it enters the view | `View.committed` names the dealing of the votes, so a machine that wakes late commits first |
| A leaver's last pass has ended, or the view names it | It is asked, and awaited. The others run the same pass meanwhile |
| A worker's death is known | A machine keeps its trouble across a change, so the roll call follows |
| The programs agree | Only machines that are to get the state are compared |
| Which pieces each machine has | A commit leaves it just those of the placement |
| The ranks' carried data was compared | Unchanged. Where there are keepers, a departure or resize still closes a step to compare, and then calls the roll |

The design had a new entry for a change, with `moves`, and a role `LEAVING` for a machine that ends its pass after it has lost its ranks. Neither was built, by argument:

| Option | Why not |
| --- | --- |
| A planner of its own for changes | It would repeat who is behind, who donates, who is dismissed and where pieces go, and both copies would have to follow each rule on carried data |
| `LEAVING` | The next step could be committed before a leaver's pass fails, and a later entry would have to name a pass that it lost. Waiting for it costs only what its pass takes longer than the others' |
| Leaving the presumed heartbeats in the roster | The leader would take a sleeping voter to be at the new step, and free the results that it needs to follow |

## Views as differences

`NextView` has the view without its machines and options, the places that have left and the machines that have joined. Any view that keeps a machine and its options is stored and sent so,
whether or not the roll was called. `History.apply` and the ledger's reader make it whole, so no other code sees one. An agent that lacks the view before gets the whole.
A sharded view's placement is still whole, and a fork writes its parent's views whole.

## Connections

A view closed them all, since it may have ended for a connection that moves nothing and reports no error. Nobody is blamed for such a one, so "close only those that were blamed" is not enough.
A connection now stays if a step passed in the last view, that view used it, neither end is behind, and the view was planned or lost a machine (`lasting_links.py`).
So a stuck connection survives one view at most, and those that the routes no longer use do not pile up.

## A roll call within a step

A worker goes on with its run if it keeps its slots, and dealings see to that within a view. Two things still moved them. A new leader did not know in which order machines had been covered,
and any roll call dropped the lost followers, which shifts every place. Now the first 32 machines tell a new leader their last directive, and a lost follower stays listed until the step has passed (`recovery/begun_step.py`).
A follower that is new in that view once made all the others begin again, to hash slot 0 and compare states for it. It now waits for the next step, as it would have with no view.
The design had that roll call end in a dealing. It ends in a view of the same machines, which keeps the same work and needs no second way to begin a term.

In the simulator, 8 of 32 machines fell silent with the leader, within a step of 2 s that had 256 slots. These are four seeds, and the election's time is left out:

| | Before: steps | Slots computed twice | After: steps | Slots |
| --- | --- | --- | --- | --- |
| That alone | 1.1 to 1.3 | 0 | The same | 0 |
| One more is lost in the recovery | 1.5 to 2.2 | 0 | The same | 0 |
| One had been covered before | 2.3 to 2.5 | 41 to 62 | 1.3 | 0 |
| Both | 2.3 to 2.5 | 41 to 62 | 1.5 to 2.2 | 0 |

The slowest seed misses the aim of two steps. A first measurement showed live machines left behind too. That was the simulator, whose new leader does not call the agents as a real one does.

## What each gains by itself

These are single runs on a busy host, so trust the counts.

| Change | Measured on | Before | After |
| --- | --- | --- | --- |
| Connections stay | 24 real agents, 1 MiB, 7 departures with notice in 40 s: connections dialled | 3,592 in 7 views | 1,732 in 10 |
| | Share of the calm rate | 74% | 69% |
| Changes and differences | 400 simulated machines, 3 changes in 60 s: the leader's messages and MB a second, heartbeats' replies included | 535 and 0.23 | 458 and 0.13 |
| | 64 simulated, a notice every 5 s: share of bare compute | 85% | 85% |
| | The same, unwarned, before dealings | 25% | 29% |

With dealings and entrants too, those 24 agents dialled 651 connections in 7 views and made 73% of the calm rate, or 47% if the losses were unwarned. Each had two slots, so one missing machine costs a third.
128 simulated machines then made 85%, 71% and 59% of bare compute with an unwarned loss every 20, 5 and 2.5 s, and 88% with a notice every 5 s (one fresh seed, 300 s).

**Neither has shown a gain in steps that exceeds the noise.** On one host a connection and a round of answers take milliseconds, and in the simulator nothing. They are meant for real links and for width,
where they have not been measured. What a departure costs the leader no longer includes the list's bytes. It still makes a plan in linear time.

## What failed

**Keeping every trouble across a change.** A leaver is sent away as the view is recorded, and may exit before a voter has heard of it. A roll call's view had always wiped that failed link.
On real processes six of seven departures now cost a roll call, and no simulated seed noticed, since that costs only time. A failed link is now forgotten, since a bad one fails again.

**A change skipped what happens between two steps.** It returned before the followers were reviewed and a checkpoint was begun. With a change at every step, neither would ever have come. See [overdue checkpoints](overdue-checkpoints.md).

## Tests

`test_change_stories.py` has a voter that hears nothing, and a leader that dies after each of a change's messages in turn, sharded and not. `test_burst_stories.py` has the burst.
The scenario `changes` resizes jobs of five kinds again and again, and strikes as each change begins. It catches two planted bugs, and stories catch two more.
Forgetting all trouble at a change was planted too, and a short search found no seed that catches it, probably since other checks also see a lost pass or keeper. A story checks it.
