# Moving a state as blocks

## The problem

0.4.0 had three ways to send large bytes between agents: a tree of donors at a view's start, parcels for
followers, and pieces for carried data. Each sent a whole thing, and checked it at the end.

| What we saw in 0.4.0 | Cause |
| --- | --- |
| A first broadcast to 4, 8 and 16 machines took 3.5, 6.3 and 10.4 times one copy | A machine waited for the whole state, and then sent it to four others |
| A copy of 5.4 s never ended while another worker was killed every 4 s | Each view dropped what had come |
| Eight machines read 8.1 times the checkpoint from a store | Each that could see the file read it |
| Under `balance`, a killed worker stopped a job with 1 GiB of state for 5.6 steps | Four steps' results were kept, and the state took longer than that |

## The design

`protocol/member/blocks/` replaces all three. One machine offers bytes under a label. Others ask for its list of
blocks, and then for the blocks that they lack, 32 MiB ahead. A request waits until it can be served, so no
machine announces what it has. Only checked bytes are written to the memory, which therefore survives any view.

**Routes come from the view.** The takers of one donor form two binary trees, and a machine with children in one is a
leaf of the other. Each zone has its own pair, and the zones form a chain. A tree has no direction: a machine asks
the neighbour on the way to where the block enters. So the same trees serve a resume, where blocks enter at up to 16 readers.
A machine has about four peers at any size.

**Followers** come at different times, so they have no common view of who takes part. Their donor sends each to the one
before, for as long as the first is still fetching.

**A new worker adds what it has.** The agent lends it the memory and the hashes that are missing. It hashes its tensors of 1 MiB or more, and
copies those that match. Blocks travel while the worker starts, and no more are asked for while it hashes.

**Results for a new worker are kept in turns.** All machines keep the last GiB, or the last step. An older step is kept only by the
voter whose turn it was, so N machines keep N times as many steps. If that machine dies, the new worker starts afresh. A worker that is merely
late would lose passes by that, so all still keep its results.

## Options

| Option | What came of it |
| --- | --- |
| One chain | Not built for a view's start. By arithmetic, each machine adds a block: 8.8 copies of 1 GiB for 1,000 machines, and 1,000 hops for a small state |
| Announce blocks, and fetch the rarest first | Not built. It adapts to slow links, which the trees do not. But it takes a message for each block and neighbour, and timers, where a step needs every machine's link anyway |
| Ask each block of its reader directly | Not built. Every reader would have a socket for every machine |
| One pair of trees over machines sorted by zone | Not built. About log N of its edges cross each border |
| Wait for `join` before fetching | Not built. It saves most bytes, but gives up the seconds in which a worker imports torch |
| Let disks and sockets write straight into the state's memory | Not built. It saves a copy, but a late write of damaged bytes could land on a block that has been checked |
| Keep eight steps' results on every machine | Not built. That is 24 GiB with gradients of 3 GiB |

## Wrong guesses

- Zones were chained in the view's order. With the donor's own zone last, the state left that zone and came back: three crossings for two zones. Zones with a donor now come first.
- A small state's list is sent only with all its bytes, to save a round trip. But its blocks were still dealt to several readers, who waited for the list
  while the first waited for their blocks. No real job showed it, since a small file has two blocks and the first reader has two lanes. The simulator did, once its views had a shared folder.
- Two of the scripts that showed the faults have seeded states, so they now pass because almost nothing travels. `benchmarks/spread.py` and
  `tests/promises/spread.py` give each rank other weights.

## Figures

`benchmarks/spread.py`, at 1 Gbit/s, with every machine on the same three cores of a busy host. Each figure is one run, and the versions alternate. They are in copies, from the last call of
`join` until it has returned. So they include the snapshot, the hashes, the restore, and 5% for TCP's headers.

| State, machines | 0.4.0 | Now |
| --- | --- | --- |
| 512 MiB, 4 | 3.45, 3.37, 3.39 | 1.52, 1.49, 1.58 |
| The same, seeded | | 0.54, with nothing sent |
| 1 GiB, 2 | | 1.30 |
| 1 GiB, 4 | | 1.34 |
| 256 MiB at 500 Mbit/s, 8 | | 1.80 |

`tests/simulation/test_block_stories.py` runs the same code on links that have a speed. Run once with 1,000 machines, 1 GiB took under 1.2 copies, and no
machine had more than four peers.

On 32 idle cores, 1 GiB reached 8 machines over links of 2,400 Mbit/s in 1.72, 1.70 and 1.68 copies' time. In turn with those, 32862d7 took 7.31, 6.70 and 6.64.
The busiest machine sent 1.00 copies, for 4.01. So the goal of 1.3 is missed at that rate, and not through bytes. The other 2.5 s were not broken down.

## The four faults now

| Case | State |
| --- | --- |
| `balance-waits-for-big-state` | Holds. Results are kept in turns, so the job goes on while the new worker catches up |
| `resume-reads-once-a-machine` | Holds. The machines share the reading |
| `state-copy-starts-over`, `state-spreads-hop-by-hop` | They pass, but only because their states are seeded and do not travel. `tests/promises/spread.py` covers unseeded ones |

## What is missed

- **1.3 copies** was reached on real processes only with two machines.
- **Memory.** The goal was a machine's share and a fixed buffer. A donor and a receiver each still hold one whole snapshot beside the worker's state, until the step
  ends. `State.restore` takes one buffer, and `load_state_dict` takes all tensors at once.
- A follower gets a newer snapshot in each view, so it keeps only the blocks that have not changed. An older one could make it run a pass that a checkpoint has already passed.
- A newcomer has one donor, and does not draw on all machines that have the state. Its own link is the limit, unless the donor's is slower.
- At most 16 machines read a checkpoint. Below 8 MiB, and for the files of 0.4.0, the first also reads the whole file to list it.
