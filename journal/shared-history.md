# The ledger's copy in the shared folder, and what is built on it

## Problem

A checkpoint counts only if the ledger names it, and the ledger is on local disks. A scheduler that
requeues a job gives it other machines, which have the checkpoints and no right to trust them.

## The copy

`python journal/experiments/history_saves.py` saves 120,000 entries (16 MB), 300 at a time, on a
busy 32-core AMD EPYC. The last two rows are measured, and the others follow from the files' sizes.

| Layout | Written in all | Files | A deposed leader that still writes |
| --- | --- | --- | --- |
| One file, rewritten | 3,176 MB | 1 | Can put an older history in its place |
| One file a save | 16 MB | 400 | Harmless |
| Files that swallow smaller neighbours | 75 MB | At most 8 | Harmless |
| **The same, within [volumes](#volumes)** | 56 MB | At most 18 | Harmless |

The median save took 2 ms and the longest 22 ms, with the disk's share on a thread.

A file's name ends with the digest of all entries up to its last, and each coordinator can work
those digests out. So a failover lists the folder and reads nothing from it. A new leader waits for that
listing only if no member of the job is alive, since going on without it could fork the history.

While a halt is being copied, the coordinator acts as if it had no leader. Holding back only the
farewells is not enough: `launch` learns of the halt from `status`, and then ends the coordinators.

The first version had `--dir` remember `--checkpoint-dir` at the start. One mistyped folder was
then refused, remembered, and refused on every later run. It is now kept once a leader accepts it, or
[on trial](bugs/stopped-take-up-forgets-folder.md) in a `--dir` that holds nothing yet.

## Volumes

Swallowing had no limit at first, so a file could hold the whole history, and the leader built it as
one list. A new leader read the whole copy back in the same way. The allocator kept that memory,
which [a whole epoch](independent-check.md#a-whole-epoch) showed as growth with the step number.
Every coordinator also kept 16 bytes a step: each entry's digest, and each commit's index.

Now a file holds a volume of 8,192 entries at most, and the copy is checked a file at a time. One
digest in 512 is kept, and one index for each streak of adjacent commits. The cost is a file for
each volume. `python journal/experiments/coordinator_memory.py`, once each, on the same busy machine:

| Private MiB at step | 1,000 | 20,000 | 40,000 | 60,000 | 80,000 | 100,000 | 120,000 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| The leader, before | 31.6 | 36.1 | 38.1 | 39.7 | 43.1 | 42.8 | 44.9 |
| The leader, now | 31.5 | 35.1 | 35.1 | 36.4 | 36.5 | 36.5 | 36.8 |
| A follower, before | 31.4 | 33.9 | 34.4 | 34.6 | 35.3 | 35.3 | 36.7 |
| A follower, now | 31.4 | 33.6 | 33.7 | 33.7 | 33.7 | 33.7 | 33.7 |

The first step up has the size of SQLite's page cache, 2 MB a connection. What still grows is a few
hundred bytes for each checkpoint, of which this run took one a second. Taking up a copy on new
machines, or checking the one long file that a fork begins with, still holds all of it at once.

## Replay and fork are imports

Both write a cut of the ledger as a shared folder and start an ordinary job on it. A runner of its
own for replay would need a second implementation of slots, sums and digests, and would then be
checking that one. The ordinary path needed four changes:

- A stateless job starts at its cursor and reruns nothing, so `replay_from` bounds the first state.
- `--until` at the job's limit used to finish it, which would run the user's export again.
- Stopping at a committed step now compares the state with the ledger's sample. Otherwise a fork
  one step past a checkpoint would accept an edited update rule, since no result depends on it yet.
- With no checkpoint, recovery replays from step 0. A fork refuses instead, and its first
  checkpoint is exempt from pruning.

## What verify can claim

Listing 3.2 billion ids would take minutes and 400 MB of bits, and only tests the permutation again. So
large epochs get arithmetic and samples, and the output says which was done. `Start` gained each
source's size, so that this works after the manifest is gone. A manifest's counts would not fit:
`Start` rides in every heartbeat.

Rolling back every ledger leaves a sound, shorter chain. Only a checkpoint that lies ahead of it
gives that away, so `verify` looks for one.
