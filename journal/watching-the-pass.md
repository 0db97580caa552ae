# Watching each pass

**Problem.** Two wrong answers had one cause: searches are seldom, about four while the number of steps doubles. So no search could say who had made a change
([`read-mark-lost`](bugs/read-mark-lost.md), 107.5 for 110), and a change was known to no other process for many steps ([`donor-lacks-the-change`](bugs/donor-lacks-the-change.md)).

| Option | Outcome |
| --- | --- |
| A search on each side of every pass | Not built. A search walks the whole state and all of the program's data |
| Mark all that the step function changes | Not built. Each job with a cache would go back for every new worker, and the late news would remain |
| Read the loop's source for assignments | Not built. It sees `k += 1`, but cannot tell `rows.append(x)` from `rows.count(x)` |
| Read only what the step function can reach, on each side of every pass | Chosen |

`worker/tripwire.py` keeps a list of readers: one for each variable and attribute that the function's code names, and one for each of the 32 nearest containers and arrays
outside the state. It reads 256 items of each. If a pass has changed a reading, a search runs before the next vote, and takes no change for the function's own. That search decides, so a
timer or a scratch object costs one search and marks nothing. A reader that has told is dropped until the next periodic search makes the list anew.

The finding goes into the next commit, also where a large state is not compared at that step. So the ledger has it one step after the change.
That let a special case go: a job with `state=None` now goes back too, since a change that the ledger lacks is one of the last pass.

**Cost.** Both readings of a pass took 24 µs of processor time for a NumPy function with two arrays of data, and 13 µs for a torch model of 48 blocks. Making the list took 2 and 37 ms.
These are single runs on a busy host, and no whole job was timed.
A meter that the step function adds to and a pass resets now counts as read, so each new worker costs that job a replay.

**Limits.** What lies beyond those 32 containers or 256 items, or in an object that the function made after the list, is left to the periodic search as before.

## Covering stays on

Such data used to turn `balance`'s covering off. That was more than it needed. A machine that is only late runs every pass, so it has all the data. Only a
worker that begins from a copy lacks it, and both the roll call and the donor turn that one away. A sharded job covers only for new machines, so there it stays off.

The first version dropped the roll call's count of machines and kept the admission's check of each worker. The two then disagreed, and one kill made 6,599 views in a
minute. Both now ask the same question of the same heartbeats.
