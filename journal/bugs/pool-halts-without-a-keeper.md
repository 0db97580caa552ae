# A pool stopped for good when it shrank below a rank that alone had collected something

**Found by.** An independent trial of [keepers](../keepers.md) on real pools.

**How it showed.** Every rank ran `if seconds > 1: slow.append(step.number)`, and only rank 3 had a slow pass. A pool of 2 to 4 machines then lost one,
and exited 2 with "no rank below 3 collects `slow`". It was never released.

**Cause.** The lowest rank whose passes have changed a container is its keeper, whether the script chose that rank or chance did. `carried.check_size` refused any size without it, in a pool too.

**Fix.** It refuses only a size that the user has asked for: the job has all the machines that it wants, and either wants fewer than before or, outside a pool, has only new agents.
Otherwise the job goes on with no replay, and logs the name. So the data is [lost](ranks-own-data-lost.md), unless its worker lives on under a lower rank.

**Since then.** That loss was a wrong answer, so the pool now waits for a machine, which is the first way below. `--recover lossy` lets it go on.

**What held.** On pools of the same size, rank 0 kept a list of losses, a best loss, a tqdm bar, a CSV writer and TensorBoard's. Its machine was killed twice, had SIGTERM, and was drained, and
another was killed. Three such runs, one with `balance`, ended with one digest, and the two with the list had all 200 losses.

| Other way | Why not |
| --- | --- |
| The pool waits until it has that rank again | Nothing is lost, but one slow pass can raise its least size to its greatest |
| In a pool, only rank 0 is a keeper | It loses a list that the last rank collects on purpose at any kill, and leaves out `--min-machines` |

**Tests.** `tests/faults/test_lost_keepers.py`.
