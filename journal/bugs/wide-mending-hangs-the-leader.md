# A wide sharded job hung for good at its first lost machine

**Found by** a design review, which timed the placement at sizes that no test had.

**How it showed.** With GPT-2 XL's pieces on 512 machines, one loss kept the leader's event loop busy for 9 s. The others then elect a leader, which does the same.
With such a sleep planted, a real job of four machines tried 26 times in two minutes and committed nothing.

**Cause.** When pieces are too few to even the loads, `level` tried every pair of machines, and each try read every copyset. The other phases looked at every machine, or every copyset, for each piece that they moved.

**Options.** A thread would keep the leader alive, but the job would still wait for minutes, and the simulator has no threads. A budget of work would stop at a random point, perhaps with a machine overfull. Neither was built.

**The fix.** No choice looks at everything. Loads are kept in order, and each machine knows its copysets. A taker is one of the 32 emptiest, one of the emptiest of the eight largest zones,
one that has the piece, or a partner. The fullest machine gives first, only to those that could take its shortest piece, and is not asked again once it finds none.

`experiments/wide_mending.py`, with 760 pieces and three copies, once each on a busy machine:

| Machines | Go | Come | Zones | Before | After |
| --- | --- | --- | --- | --- | --- |
| 256 | 1 | 0 | 1 | 0.05 s | 0.02 s |
| 512 | 1 | 0 | 1 | 8.9 s | 0.05 s |
| 1,000 | 1 | 0 | 1 | 9.3 s | 0.04 s |
| 1,000 | 1 | 0 | 3 | 12.2 s | 0.04 s |
| 1,000 | 500 | 0 | 3 | 3.2 s | 0.08 s |
| 1,000 | 900 | 900 | 2 | 14.3 s | 0.17 s |
| 500 | 0 | 500 | 3 | 7.4 s | 0.05 s |
| 4 | 0 | 996 | 2 | 4.1 s | 0.05 s |

With 3,173 pieces, one loss among 1,000 took over 20 s, and now takes 0.09 s. The slowest of the eight changes takes 0.19 s.

**A regression, and an old weakness.** The first version failed the test of the large target's memory. When 15 machines became 16, one gave pieces away and then took others, and needed room for 242 at once, where 1.2 shares are 182.
The old code had passed that walk by luck. The most that one machine needs, in 24 such walks:

| Version | Walks above 182 | Worst |
| --- | --- | --- |
| Before | 11 | 252 |
| The first version | 7 | 249 |
| `dissolve` counts what a machine has given up, which was the first guess | 6 | 249 |
| `level` asks last those that have given | 8 | 204 |
| **Both** | 0 | 182 |

With both, the times above are up to 0.03 s longer, and the slowest change takes 0.22 s.

**What it cost.** The fullest machine holds the same in each row. In `experiments/placement_walk.py`, a change moves up to 0.04 times the least more than before.

**What stays.** No machine takes a piece that would put it over 1.2 shares. In the last row a share is about two pieces, so the first four machines keep 29 shares, before and after. That is far less than they held.

**Test.** `test_the_work_grows_with_the_machines_and_not_with_their_pairs`, in `tests/core/test_shards.py`, counts the lines that run. No real job of that width was run.
