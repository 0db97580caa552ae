# A pool, and who may come into it

## Problem

`--min-machines` could shrink and grow, but `launch` needed a list of hosts. A lost machine's place went at once to a spare, so the job waited for its program to start.
One machine with an edited script halted all (case `odd-newcomer-halts-job`), and ten minutes without the store ended the job.

## The pool

`--pool` is `--min-machines` with one more bit in the policy. That bit changes four things.

| Rule | Why | Not kept |
| --- | --- | --- |
| A spare gets a place only once it has called `join`, unless too few would be left | A start may take many steps | A place after three deadlines, as elsewhere: one hung machine would hold every step |
| `launch` opens no run | An autoscaler would undo a stop, or run a finished job again | Waiting for the next run: paid machines would idle |
| Saving is tried for ever, once the run has committed a step | Nobody is there to start it again | From the first step: a mistyped bucket would never be reported. `samestep stop` also ends the patience |
| An empty pool keeps its program | See below | |

The roster forgets an agent after 60 time-outs, so a halt no longer names every machine that ever came. Views stay in the ledger, and a coordinator keeps 8-byte ids of past members until the next halt.

## Newcomers

The first idea was to catch the halt where it is raised. That cannot tell whose fault it is, so the leader judges each heartbeat before the roster sees it (`leader/newcomers.py`).
A newcomer has voted for fewer than two commits. With one, a machine that fails in its first pass would already count as sound.

| Question | Answer | What was wrong at first |
| --- | --- | --- |
| Who is right when nobody else is there? | In a pool the ledger. Elsewhere the new agents, since a crash and an edit are a documented resume | |
| A crash in an empty pool? | The machine's fault below the cursor, and the program's at it | Otherwise a poisoned record would turn away every machine for ever |
| Other bits before a witness? | The step is run again without it, and its results are *void* | A retry alone halted: survivors had used the spoilt sums, and saw other bits |
| Whose proof is the reference? | That of the witness's vote | Any vote with an older machine counted. Seed 1004 merged the odd machine's with one, and the job halted |
| A proof on which the body fails? | A trial, as before | The simulator's programs that know their rank lost every newcomer. Merged votes still hid such a failure, until seed 852 of `followers` |
| Other bits from a host and folder that have served? | A trial, as before | Under `run`, hidden state gave exit 2 and blamed an agent |
| A follower that crashes at a new step each time? | Its deaths are added up | The count was by step, so it cost a view twice a second without end: 114 views in a minute |

## What is left

- Other bits from a machine that describes itself like the job's still halt it with exit 4 in a replay, in its update, and in a job whose slots do not move. There the program may be at fault, and promise 7 comes first.
- A module that is imported by name after `join` is compared in votes, and [some differences](bugs/late-module-halts-a-pool.md) still halt the job.
- Outside a pool, a machine that runs out of memory after its second commit fails the job. [A pool turns it away](bugs/late-lack-of-memory-fails-a-pool.md).

## Evidence

`python -m tests.simulation pools` empties and refills a pool with four kinds of odd machine, and `tests/simulation/test_pool_seeds.py` plants six faults.
`tests/faults/test_pool.py`, `test_newcomers.py` and `test_pool_outage.py` compare real runs with one worker's digest. The outside check in `tests/promises` has no pool yet.
