# The promises of 0.7.0, checked under faults

An independent check held the records of jobs under faults against 136 promises: 129 that the design and the manual made at 0.5.0, and seven new ones. None broke. Most were not tried.

| | First pass | Second pass |
| --- | --- | --- |
| Commit | 2fb3455f | 6c64ccf4 |
| Runs | 9 | 5, and `upgrade.py` for one program |
| Faults | 93 | 38 |
| Contributions and results | 45,676 | 28,285 |
| Updates of pieces | 9,085 | 0 |
| Records of the new recorder | 13,463 | 6,331 |
| Held | 15 | 15 |
| Held in the part that was tried | 36 | 30 |
| Broke | 0 | 0 |
| Not borne on | 85 | 91 |

Sorting the promises into those rows was a judgment. All ran on one busy host, with a network namespace for each machine.

## What ran

The faults were kills, pauses, partitions, lost leaders, emptied disks and the loss of rank 0's machine. The jobs were plain, balanced, sharded, pooled and audited.

`tests/promises` reads a private flag in place of `step.replayed`, accepts it once any one worker has ended the pass, and records neither `on_metrics` nor `samestep.torch.reduce`. So a new recorder, which is not in the repository, checked those against a twin and against plain arithmetic. As a control it ran on 0.6.0, and found four lost passes in six kills. Its other rules had no control.

The second pass resumed jobs that 0.6.0 had begun, each with a kill: plain, sharded, with carried data, and a pool with its own coordinators. All ended with the unbroken bits. It had no time for a relaunch on other hosts, or for `pool.py`. Neither pass had a faulty machine, so audits were only shown to blame nobody and change no bit.

## The late fixes

These ran between the passes.

| Fix | Trial | Result |
| --- | --- | --- |
| A successor at a dropped host's address | 28 random launches, with emptied disks and ledgers of 0.6.0 | 21 sound ones kept every entry, and 7 unsound ones exited 2 |
| A planned change that moves rank 0 | 6 notices and 3 shrinks | The same bits |
| Data begun beside a follower | 24 random variants of its test | No row lost |

## Finds

- A retry that a replay confirms can hide a broken rule. A step function read a file that appeared at the crash. 0.6.0 exited 4, and this version exited 0 with a sum of 41 for 40, on one machine. The manual and the changelog now say so.
- A job of two workers under `launch --hosts` and `balance` replayed 11 steps when it grew to three. The returning first host took rank 0, so the former rank 0 restarted and one survivor was left. That costs only time, and is now listed.

The new recorder had three mistakes of its own:

- It lowered `steps` at a resume, which 0.6.0 refuses too. Three runs of the first pass ended there, so their final states were not checked.
- It gave hosts different variables without `--job-name`. That launch was refused as documented, and is not counted.
- It compared every job id with that of the first `status` answer, which flagged 42 of one run's 43 answers. That answer probably came before the job had an id. It was not kept, so this is not shown. Later runs allowed an empty id at step 0, and had no such report.

## Changed tests

The tests that changed after the fixes were read. Most are as strict or stricter. These follow a stated break, and check less of the old behaviour:

- `test_packs.py` has another flaw in its retries. The former one is the first find.
- `test_balance.py` checks the even split once the new rank 0 has caught up.
- `test_groupless.py` puts the log's collective after the loss.
- Two tests of forks keep zeros out of their texts, and the test of `samestep.cli.client` went with that module.

Two others are weaker. The test of `--until` at an unrecorded step expects a warning, and no longer the right value. And a story, not a random seed, now catches "a shrink forgives the replay".
