# The outside check of the pauses

An independent test of [pauses](pauses.md), [a pool's own period](checkpoint-period.md), [slots in lots](grain.md) and [paused workers](paused-workers.md), on real processes. Its author wrote none of them.
It found no wrong result, lost commit or hang. It found three regressions, which no release had.

## Method

A hook in the leader held it for up to half a second at one of five points: as a pause that saves begins, as one that only compares begins, when all have voted, and as it ends with or without a write under way.
The fault struck there, or up to 50 ms later. Three or four machines shared four busy cores, and saved every second or more often.

The reference was one worker of 0.6.0 with no fault. A run had to have its digest, its state after every pass that any worker ran, its metrics and its carried data, and no worker might skip or repeat a pass.
`verify` had to pass wherever there was a shared folder. With the NumPy script on a plain folder, every checkpoint left had to load to that step's state, and the named and `--keep-every` ones had to be there.

| Runs | Of what | Faults |
| --- | --- | --- |
| 7 | A NumPy script with lists, counters, rank 0's own rows, shared evaluations, a named checkpoint or a `break`. Pools with their own coordinators or not, and fixed hosts | 49 |
| 2 | The same on SeaweedFS | 10 |
| 1 | The same with no shared folder | 6 |
| 3 | Vectors of 6 MB in 67 or 131 slots. Lots were of 2 at most | 15 |
| 1 | The Trainer, with evaluations and `load_best_model_at_end` | 4 |
| 2 | Sharded, in batches forced to 40 MB: 95 set aside, and in the other run 48 refused by a stand-in for an unwritable disk | 4 |

All but three of those 88 faults met a pause. They were kills and freezes of a machine or the leader, kills and stops of a worker, notices to one and to all, and stops. In 33, all machines were killed, then or within 1.5 s.

## What else held

| Tried | Result |
| --- | --- |
| No fault, a save at every step, and evaluations or passes of 1.4 to 2 s in the pauses | Each slot, evaluation part, pass and `on_metrics` call ran once |
| Four pools that 0.6.0 began: stopped or killed, with their own coordinators or not | Each resumed, lost all machines again, and had the digest |
| Forks at a pause's checkpoint whose step was never committed, at the one before, and at a rebuilt one | The unbroken run's data and metrics |
| A step function that fails after its pause, an edit that adds carried data, `--audit 1`, and two losses of all | The same |
| Notice to all, with the pool's own period | It ran four more passes, saved and resumed |
| 611 random layouts in lots, with zones, uneven machines and waves | Every slot once, and none taken from a machine that stays. The fullest had 1.48 times its share |
| A worker stopped for 2 s, or all for 8 s, with a time-out of 3 s | No view |
| One, rank 0, or three of four stopped for good | Replaced, with the next steps 5, 9 and 12 s later |

## What it found

- [A pool with a keeper saved in every step](bugs/a-pool-with-a-keeper-saves-in-every-step.md). Runs with a given period could not show that.
- [A sharded save filled the machine's own disk](bugs/a-save-fills-the-machines-disk.md).
- [A mended pass is refused](bugs/a-pause-records-a-state-that-its-step-fails-on.md) if the step that failed on it had a pause. Only the advice is mended.
- The simulator's scenario of overdue pauses counted any pause, so it found 57 in six seeds with the overdue rule switched off. It now finds none then, and 100 with the rule.

A worker that mostly sleeps, and is stopped for 99% of each second, is replaced as if stopped for good. That costs a retry, and was left.

Not tried: lots of more than 2 on real processes, a store that is slow or full, and a whole sharded job on a really full disk.
