# Evaluation as a task farm

The farm is still how named evaluations share their work. The comparison of functions that is told
of below is gone, and sums are now stored: see [stored-evaluations.md](stored-evaluations.md).

## Problem

An evaluation sits in the loop's body, after a commit. A worker that is replaced there gets the
state of the next step and never makes the call. So a collective of all ranks would wait for ever,
in exactly the place where a worker holds a half-updated state that nobody may copy.

## Options

`samestep run --workers 8 --machines 2 --dir RUN journal/experiments/evaluation_ways.py`: 16 workers
and 2,000 parts that sleep, on a 32-core AMD EPYC with a load average of 57. "Fixed shares" times
the slowest rank's share and nothing else, so it is a lower bound for any collective.

| Way | Free parts | 5 ms each | 0 to 10 ms, sorted | Survives a replacement |
| --- | --- | --- | --- | --- |
| Each rank evaluates everything | 0.20 s | 10.47 s | 10.47 s | Yes |
| Fixed shares | 0.02 s | 0.65 s | 1.25 s | No |
| **A farm in the leader** | 0.61 s | 1.00 s | 1.05 s | Yes |

The farm passes each task through the agent and the leader, which on this busy machine capped it
near 3,300 tasks a second. There are at most 4,096 tasks, so that adds little more than a second to
any evaluation. Uneven parts win it back.

Evaluation as extra steps in the ledger was not built. It would put evaluations into the digest and
the step numbers, so that changing how often one evaluates would change the job.

## Decisions

**No failure detector.** A task is handed out again when an idle worker asks and the task is
overdue: 2 seconds, or three times the longest so far. Handing out duplicates as soon as a worker
is idle needs no clock, but would call the function twice at the tail of every pass without faults.

**What names an evaluation.** A count of calls fails, since some ranks skip a call and a new worker
missed them all. The key is a digest of the step, the whole state, the manifest, the batch and the
call stack's lines, with a count among equal calls. A wrong "different" only costs time. A wrong
"same" needs ranks that pass different functions from one line. At first the manual only forbade
that, and such ranks got mixed sums.

**Looks raise suspicion, and results convict.** These ways to catch it were weighed, not timed:

| Way | Why not |
| --- | --- |
| Stop when digests of the functions differ | A wrapper that logs on rank 0, or a file name with the rank in it, would stop a correct job |
| Put the digests in the key | Never wrong, but a function that reads the rank would make every rank do the whole pass |
| Every rank repeats one part, always | It sees the environment too, but repeats side effects in every pass of every job, and misses code that differs on a rare record |

So each result names the code that made it. Other code is rare, and costs a second pass, which is
exact. A key that a third pass does not repeat, such as a timing, is let go.

**Values are not compared.** For a while they were: a rank whose function read other values, found
by a walk through closures and attributes, repeated three of the others' parts. That stopped correct
jobs twice. First it was a function that printed the rank and returned a timing, so we left out keys
that did not repeat. Then it was a rounded timing, which repeats on one rank and differs on a slower
one. No patch could end that. A wrong `weight=1 + rank` and a deliberate count of parts by rank look
the same from outside, and only the author knows which key is the result. Giving such ranks a pass
of their own would spoil that count, and give ranks unlike sums. So the walk went, with about 130
lines, and the manual says that such a mistake gives mixed sums.

**Tasks are aligned subtrees of parts**, so their size cannot change a bit, and the leader holds
only the subtrees that still lack a sibling.

## What went wrong

Marking the worker unhurried for the length of the call is not enough, in two ways.

1. A worker that freezes inside the call would never be blamed, though the others finish without
   it. So the agent ends the exemption when the answer comes, whether or not the worker reads it.
2. When one machine evaluated for longer than the deadline, the others' wait was charged to it the
   moment it began its next step. The first test missed this, since its steps were quicker than a
   heartbeat. The leader now subtracts the time during which any rank was unhurried.
