# Keepers: the rank that collects data never begins afresh

**Problem.** `if job.rank == 0: losses.append(loss)` gave a list that lacked its first rows after rank 0's worker was replaced, with exit 0. So did a list that
every rank keeps and rank 0 writes. [The bug](bugs/ranks-own-data-lost.md) weighs four ways. The script must also run unattended on a pool.

**Decision.** For each container or array that passes change, the *keeper* is the lowest rank whose passes do. Votes merge that by a minimum, and each recorded check
of the state has it. A view keeps live workers only if every keeper's worker lives and keeps its rank. Otherwise the job goes back to a checkpoint, which gives each rank its own data.
A script that was tried afterwards kept its best loss on rank 0 alone, and ended with 5 for 0. So rank 0 also keeps any other data that it has and some rank lacks.

| Event | Outcome |
| --- | --- |
| Another rank or machine is lost, or one is added | No replay |
| A keeper's worker or machine is lost | A replay from the last checkpoint |
| Its machine, or an earlier one, leaves with notice | The job saves first, so the replay is one step |
| Its machine is late, under `balance` | The others cover for it |
| A resize or a resume would leave no such rank | Exit 2, with the name. Rank 0 is there at any size |
| The job shrinks by itself, and has no such rank | It goes on, and logs the name. [At first it exited](bugs/pool-halts-without-a-keeper.md) |

| Other option | Why not |
| --- | --- |
| Every rank that has carried data is a keeper | It is the only rule that keeps each rank's own rows. Each fault and each newcomer would cost any script with a list of losses a replay |
| Every number has a keeper too | It is sound, and simpler. But nearly every script has a counter or a running mean, so nearly every loss of rank 0 would be a replay. That was not measured, and the case stays open |
| Copy the donor's list | Names do not show that two ranks' lists are equal, and only a checkpoint's search digests them |

A job that also has data which no checkpoint holds has no keepers, since going back would lose that. Under `balance` a new worker needs no view, so there the leader
ends the view when a heartbeat shows the keeper without a state. If every such heartbeat is lost while the worker starts, it begins afresh as before.

The simulator's workers carry no named data, so only tests on real processes cover this: `tests/interface/test_keepers.py`.
