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
The model checker was not extended, so rule 12 is argued and simulated, and not proved.

## What is left

- Machines that swap addresses after seats have moved can still be refused (case `moved-seats-do-not-follow-machines`).
- An agent is given only a list, so a stale coordinator at one of those addresses might send it elsewhere. This is from reading, and was not seen.
