# One order for all sets of coordinators

Each host chose the seats from its own note, and a start on other hosts went back to set 0. That [lost commits](bugs/returning-host-revives-old-seats.md).

| Option | Verdict |
| --- | --- |
| Launchers ask each other before any coordinator starts | Not built. It needs another port, and a wait at each start |
| A host starts from its own disk, and chooses again from what coordinators say | Chosen. A wrong choice costs a restart of its coordinators |
| Store a new epoch with the promise | Not built. An election that is never won would then change the ledgers' set |
| Store it with the leader's log | Chosen. Starting in it already deletes the rollback guard's note, so the old set loses that voter |
| Choose by epoch alone | Not built. Coordinators that take up a shared history count from 0, so the ledgers' lengths come first |

The guard's note of a moved set now names its line. So the first start of such a job after an upgrade needs all its coordinators.

The simulator's `launches` mode was written after the fix. It runs the real choice and the real nodes, under a model of the launcher, with three seats and no shared folder.

## The model

`tests/simulation/epoch_model.py` searches whole terms, each cut short at any point, in any set that was ever in force or any new list. It loses a commit without epochs, without rule 9, or if a vote outlasts its set.
Its terms do not overlap, so it says nothing of late messages. [The model of seats](replacing-coordinators.md#the-model) has those, but no epochs.

It searches three terms on four hosts, from a first set and from a moved one. It showed four ways to lose a commit with one emptied disk. In each, a second ledger never had a leader in the later list, the third was left out, and the earlier list was launched again.
Three were put down to disks that equal those of a failed election. That was a wrong guess: they were equal only because [a promise did not store its list](bugs/earlier-list-drops-commits.md).

## What is left

- An agent is given only a list, so a stale coordinator at one of those addresses might send it elsewhere. This is from reading, and was not seen.
