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
