# Why the ledger is our own, and not etcd

## The problem

A step is saved when a majority of coordinators have it. The job must also survive a coordinator
that returns with an old or an empty disk: a replaced machine, a restored volume, a copied folder.

etcd 3.4.23 was tried first, with three members. A, B and C held 10. C stopped. A and B acknowledged
20 and stopped. B came back with an older copy of its folder, or with none, and C came back. They
elected a leader and served 10, both times. That is no bug in etcd, whose fault model trusts a disk
to be as it was left. But for us it means a step whose records are consumed twice.

| Option | Verdict |
| --- | --- |
| etcd as it is | Loses the commit above. Commit 1.6 ms (p99 2.8), failover 0.76 s. A second program to install |
| Refuse to start when most logs are empty | A crash during the first start hangs for ever, and an old disk is not empty |
| Agents as witnesses | `status` may report an entry that they have not heard, and a term that they never saw can override theirs |
| Our own log, in which a restarted coordinator does not vote until it has caught up | Chosen. Commit 0.76 ms (p99 1.8), failover 9 ms after a kill and 0.54 s after a pause |

The two sets of timings are from the same kind of shared machine, but not from the same minute.
The rules are in `docs/ledger.md`, and `test_a_damaged_disk_cannot_outvote_a_commit` replays etcd's
story. The price: after a first start or a reboot of every machine, all coordinators are needed.

## From rules to code

**Copying in one transaction.** Rule 5 makes a log the leader's in one transaction, yet an empty
coordinator must copy a million entries in small frames. Holding them in memory or in a second
table would end in one huge write. Instead rows are keyed by (term, index), which names the same
entry everywhere, and a small *outline* says which rows are the log. Blocks arrive without changing
anything, and one write of the outline adopts them. The same naming lets a fetch go unfenced, so a
candidate and a follower share one copy routine and the leader keeps no queue for anyone.

**The poll is the heartbeat.** Everyone sends everyone a status 20 times a second. A stale status
is as safe as a fresh poll, since a roster only has to name boots that began before it was fixed.
The same table picks the first candidate, spots one-way partitions and words the operator's message.

**Silence is counted in ticks.** By a clock, a coordinator that was itself starved would wake up
and find everybody silent. Its own pause is one tick, however long it was.

**Re-election is hidden.** Rule 2 forces a new term whenever a peer restarts. Telling the job would
abort a step for nothing, so a leader that continues its own log just holds appends back meanwhile.

**A full disk is retried, not fatal.** The coordinator names the cause and falls silent.

## Latency: the goal of 0.45 ms was missed

The first measurement was 0.82 ms, against 0.35 ms with the folders in memory. So the disk was
measured alone (`experiments/ledger_sync_floor.py`). With three writers, a majority is done when
the second one is.

| Synced write, ms | One writer | Three writers |
| --- | --- | --- |
| Preallocated file, `fdatasync` | 0.16 | 0.30 |
| The same with `O_DIRECT` and `O_DSYNC` | 0.17 | 0.37 |
| SQLite, entry and head, 4 KiB pages | 0.35 | 0.45 |
| SQLite, entry only | 0.29 | 0.50 |
| SQLite, entry and head, 1 KiB pages | 0.35 | 0.39 |

Three coordinators on one disk spend 0.30 ms before any message is sent, so 0.45 ms would leave
0.15 ms for two network hops in Python. Variants of the real ledger, three interleaved runs each
(`experiments/ledger_variants.py`), when it still had 4 KiB pages:

| Variant | p50, ms |
| --- | --- |
| 4 KiB pages | 0.81, 0.69, 0.83; and again 0.68, 0.77, 0.87 |
| 1 KiB pages | 0.72, 0.65, 0.79 |
| Sync on the event loop, with no thread | 0.61, 0.70, 0.72 |

The noise is as large as the effects. Small pages were kept, as `Ledger.write` alone fell from 0.31
to 0.24 ms with them. Syncing on the loop gains about 0.1 ms and was rejected, because a slow disk
would then silence heartbeats. A log file of our own might gain another 0.1 ms; it was not built,
since it would have to redo SQLite's transactions and safe concurrent reading.

Two guesses were wrong. Direct I/O is slower here, and dropping the head row gains nothing with
three writers. One surprise: a sync costs 0.5 ms while SQLite's write-ahead log is still growing
and 0.23 ms once it is overwritten, so that log is kept short.
