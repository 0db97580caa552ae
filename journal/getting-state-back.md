# Getting a sharded job's state back

**The problem.** In [the large target's bad hour](large-target.md), machines that came back with empty disks took 130 s to start and read the checkpoint, though the program starts in 25.
And the launch of 32 real machines took 142 s to its first commit, where a step took about 60.

Stand-in times are the target's seconds, from single runs on four cores of a busy host: 8 machines, 25 million parameters, `--clock 4`, and SeaweedFS behind a link of one and a half machines'.

## The weights first

Every holder read its own pieces, eight at a time, beside a window of 32 MiB for the weights. So the pieces took most of a slow store, and no slot could begin.

| Seconds from the view, when half of the machines are lost | Before | After |
| --- | --- | --- |
| The workers have called `join` | 2 | 2 to 3 |
| The weights are there, and slots begin | 64 to 71 | **20 to 23** |
| The pieces are there | 112 to 150 | 107 to 128 |
| The replayed step's votes | 158 | 115 to 128 |

The second column has two changes, whose times we did not part:

- **A machine reads no piece until it has the weights.** The pieces then come beside the first step, which needs them only at its end.
- **A piece that no member has comes in once,** to its owner, which passes it on. With three copies the store gives 21 GiB, for 57. The price is that each machine also sends two thirds of its share.
  A holder in another zone still reads for itself. The same rule [saves a leaver's last copies](bugs/short-notice-lost-a-piece.md).

At first an owner's reads and its requests to other owners shared one window of eight, so no copy began until the last read. They now have one each.

| Seconds from the view, when all eight are lost | At first | With those two changes | And two windows |
| --- | --- | --- | --- |
| The weights are there, and slots begin | 104 to 119 | 24 to 42 | 32 to 42 |
| The pieces are there | 79 to 106 | 84 to 148 | 95 to 116 |
| The replayed step's votes | 173 | 151 | **116** |

Other changes to the step landed between those runs.

**Wrong guesses.** We meant to read the weights in shares, and to read them while the program starts. Both were already so.

## Fresh pages

The samples of the real launch showed where its first minute went. The program took 25 to 33 s. Rank 0 then spent 9 s in the kernel on the pages of its snapshot, and after that each other agent spent 11 s on the pages of its copy.
Both were one `fallocate`, on one of four cores, and no block could travel meanwhile. Each resume and each newcomer pays the second too.
And step 0 took 12 s from its norm to its vote, for 4 in later steps, while one thread wrote the first pieces into fresh pages.

A region of 16 MiB or more that somebody waits for now gets its pages on all cores, with `MADV_POPULATE_WRITE`. That also maps them, so the first write takes no fault.

| Getting a GiB and writing to it, on four cores of this host, twice in turn, s | As one region | In pieces of 24 MiB |
| --- | --- | --- |
| `fallocate` | 1.47; 1.19 | 1.34; 1.49 |
| Four threads | **0.47; 0.44** | **0.61; 0.68** |

Pages cost the real machines four times as much as this host, and the change has not been timed there.

## How often a piece is lost

`experiments/bad_hour_placement.py` walks [the placement](placement.md) through ten bad hours, of seeds 100 to 109, and tries each great loss on 200 draws of machines. There are three copies.

| The fullest may hold; copysets allowed a machine | Copysets a machine | Six go | Half go unwarned | Moved, over the least | The fullest holds |
| --- | --- | --- | --- | --- | --- |
| **1.2; 0.9**, as it is | 0.73 | 12% | 94% | 1.04 | 1.15 |
| 1.2; 0.6 | 0.65 | 9% | 92% | 1.11 | 1.16 |
| 1.2; 0.4 | 0.63 | 11% | 89% | 1.17 | 1.16 |
| 1.1; 0.9 | 0.88 | 14% | 95% | 1.16 | 1.08 |
| 1.34; 0.5 | 0.56 | 9% | 89% | 1.13 | 1.25 |

No setting makes it rare, and the best gain about three points, which is within the noise of ten seeds. By arithmetic even perfect circles would lose a piece in two of three halvings. So the mending stays as it was, and the loss had to become cheaper.
Machines that go back to a checkpoint now sit in circles again, since they have nothing to keep. That gives them even loads just when they are fewest.

## A lost piece from the checkpoint of its step

A job that lacked one piece went back as if it had lost everything: all workers started again, and replayed at least a step to prove themselves. That held even if the present step was saved, and even for a second loss while a resume was still reading.

Now, if every machine can read the present step's checkpoint, the view stays live and names that file. Owners read only the pieces that nobody has, beside the step.
No proof is lost, since no worker is restored: the blocks are named by the digests that the holders compared when they were saved. A block that is damaged ends the view, and the job goes back as before.

In the simulator, a resume that lost a machine while it read kept all its workers, where those of later ranks had started again. On real processes, a machine with the only copies costs no replay in a saved step.
This helps only while the newest checkpoint is the present step's. With a store that takes longer than a step over a save, that is only during a resume.

## Memory

A machine that goes back kept its arena at the old view's size until its new worker had started, while it read a share that may be twice the old one.
By the budget's figures, a pool that falls from 29 machines to 15 could reach 15.6 GiB of its 15.68, if the store is quick and the program slow to start. The arena now takes the new view's size first, which is 1.8 GiB less. That was counted, and not run at full size.

## The stand-in's goal is missed

`benchmarks/large_stand_in.py --machines 16 --millions 100 --clock 4 --copies 3 --gib 19 --steps 7 --events 2:lose 3:join 6:wipe` was to take 500 s. These are two runs of d1c6192a on 32 cores, with equal digests and every change of that time.
The host was busy, and more so in the first. 0.6.0's figures are from an earlier measurement, and were not taken in turn with these.

| The target's seconds | 0.6.0 | First run | Second run |
| --- | --- | --- | --- |
| The launch and step 0 | | 120 | 85 |
| The step with a loss | | 89 | 84 |
| The step in which all are lost | 265 | 217 | 163 |
| Steps replayed | | 2 | 1 |
| In all | 735 | **642** | **543** |

The 163 s are 20 of the lost step, about 40 for the start and the read, and two steps. So what is left is the program's start, which this clock makes four times as long, and [the replayed step](proof-by-slots.md).
The stand-in's store is a local folder, so it shows little of the changes above.

With the pool's own period for checkpoints, one run at ce04bbf6 took 773 s, and replayed five steps. The faster clock does not shorten the pool's guess of the time between losses, so the stand-in still states 300 s.
