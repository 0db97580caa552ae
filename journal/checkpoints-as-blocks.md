# Checkpoints as blocks

## The problem

Three machines each copied the whole state, and wrote it to the same name. With 1 GiB on four machines that took 2.8 s, where
`torch.distributed.checkpoint` took 0.55. An upload was one `bytes` call, which silenced the agent and took another copy.

## What a checkpoint is

| Option | Outcome |
| --- | --- |
| One file for each machine | Its files would depend on the world size, and a frozen layer would be written each time |
| Keep the whole file's checksum as the digest, since it adds up over pieces | It depends on offsets, and so on the header's length, which is known only once the carried bytes are gathered. That is one more round of messages |
| A listing that says where each block lies | One state would have many listings, and a late writer could put an outdated one over a good one |
| A listing of sizes and hashes alone, under the old name. The ledger has its checksum | Kept |

So heartbeats, retention and the ledger did not change. A state of up to 8 MiB is still one whole file. Such a file, or any of an
earlier release, is cut by the same rule as it is read, and that is the only conversion. A listing is a safetensors file whose one tensor is
named with a sentence, so that a plain reader does not take it for an empty model.

## Joining the shares

Machines name their blocks in heartbeats, and the leader passes them to one writer. Messages between peers would be quicker, but a
new view closes their links, and a periodic checkpoint must outlive short views. The leader also knows when the votes have agreed.

With three whole copies, one good mount was enough. With shares, any machine can spoil the try. Leaving out each machine that fails
needs up to one view a machine when the store is full. So a failed try is followed by the old way, for 1, 4, 16 ... checkpoints.

With no shared folder, three machines still write everything, now in different zones. Spreading each block's three copies over all
machines would lose the checkpoint with almost any three of them.

The first version forgot an essential checkpoint when its try failed, and the step was committed before the view ended. Seed 89 of the
simulator's `stores` showed that. It is now a planted bug.

## Deleting

With names of hashes alone, a paused agent could delete an orphan after a later checkpoint had written the same bytes. Grace periods would trust
clocks. So a file's name also has the step that wrote it, and an order to delete covers one step, on [the proof for files](deleting-needs-proof.md).

- A write takes over only blocks of its *base*, a kept checkpoint. So each future checkpoint names blocks of one that is needed now, or of its own step.
- The order lists the needed checkpoints. The agent opens them by name, as a file server's list may be stale. One that it cannot read protects all blocks up to its step.
- Steps with blocks that no listing names are reported like files, and go in the same way.

A late order could still hit a replay that wrote the very same step again, until [editions](bugs/late-delete-hits-replay.md). Orphans of step 0, and those of a run's last
moments until its next checkpoint, stay. So do the blocks of a kept checkpoint whose listing was deleted by hand.

With one file for a frozen block, one flipped bit would cost every checkpoint of a stopped job, where it used to cost one. So it is written twice in all.
Each checkpoint reads one of the two back, and mends it. A frozen layer therefore saves room and writes, but not reads.

## The figures

`python benchmarks/checkpoints.py --repeats 2 --every 2`: 1 GiB, and four machines as processes on one idle host of 32 cores, with one ext4 disk.
Three runs of each version, in turn. The time is that of a step with a named checkpoint, so it includes the digests, the copy and the ledger's entry.

| | 0.4.0 | Blocks | Goal |
| --- | --- | --- | --- |
| Counts after, s | 2.84 (2.63 to 3.01) | 0.72 (0.72 to 0.76) | Missed |
| The raw write, in the same runs | 0.52 (0.44 to 0.80) | 0.40 (0.40 to 0.52) | 1.25 times this |
| `torch.distributed.checkpoint`, likewise | 0.55 (0.48 to 1.16) | 0.46 (0.41 to 0.54) | or half of this |
| States written | 3.00 | 1.00 | 1 |
| Further memory on all machines, in states | 3.00 | 1.00 | 1 |
| Cost to the steps, % of 300 s | 0.26 (0.16 to 0.36) | 0.14 (0.13 to 0.15) | 1 |
| States read at a resume, which is the swarm's gain | 4.10 | 1.05 | 1 |
| From SIGTERM to the exit, s | 5.8 (5.4 to 6.6) | 1.7 (1.7 to 1.8) | |

On this disk, half of torch's time is less than the raw write. A periodic checkpoint holds its step up for 0.25 s, which is most of the
distance to the raw write: every rank digests the whole state, and each worker that gives a share does so twice.
One machine with 1,440 MiB of arrays, the size of GPT-2 with AdamW, exited 3.3 s after SIGTERM, in a single run. GPT-2 itself was not run.

`experiments/block_writes.py` makes 256 MiB of blocks durable:

| Threads | 1 | 4 | 16 | 4, with `O_DIRECT` |
| --- | --- | --- | --- | --- |
| Idle host, s | 0.23 | 0.15 | 0.13 | 0.12 |
| Busy host, s | 1.18 | 0.68 | 0.37 | 0.49 |

Four were kept, since a commit on the same disk waits for the syncs that are under way. `O_DIRECT` needs aligned blocks, and a fallback for file systems without it.

## A stop still writes two

A resume proves its workers by replaying a step, so it needs the checkpoint of the step before the stop. `load_state` needs the last one. Without the
first, each resume would replay up to five minutes. Without the second, a stopped job's model would be a step old. Neither seemed worth 0.7 s a GiB.
The first is written first, so a machine that is taken away during the second loses no work.

## Older checkpoints

Doubling by steps would keep more files the longer a job runs, and would not follow the clock by which people ask. A job keeps the first checkpoint
of each of its last two periods of 1, 4 and 16 hours. The count of ages is in the view's policy, and is 0 in older ledgers, so what they released stays released.

## The checks

The simulator's `stores` runs the real storage code on blocks of 256 bytes, and carries out each write and deletion late. `tests/promises/test_blocks.py` does so from outside.
The check of `checkpoints-pile-up` struck when it saw a draft beside the checkpoints, and a large state's drafts are now in `blocks/`. Its twin is
`test_faults_during_saves_leave_no_pile_of_files_or_blocks`: nine kills during saves, and at most five files and five states' worth of bytes.
