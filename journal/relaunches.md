# Checking resumes and forks from outside

## Problem

The outside check met none of the bugs that skipped a step or a pass. Its jobs kept `balance` fixed for life and were never forked at their end, every body waited for a sum,
and it did not ask that each rank had ended each pass.

## What was added

`tests/promises/relaunches.py` follows one line of jobs through four launches. Each draws `balance`, a higher limit, new batches and a shape, and ends by its limit, a shrink, a stop, a
kill of the whole run or `--until`. The next launch resumes it, or a fork of it. Half of the programs have no state and wait for no result. Workers note each part and each pass, and the verdict needs
every slot's records, every rank's end of every pass, and the digest of an unbroken job. No single process is killed, so there is no allowance for a pass that was reported as lost.

| Code | Seeds 0 to 5 that held | How the others failed |
| --- | --- | --- |
| d97963f | 1 | Two lost a rank's pass, one gave a step's slots to no rank, and two exited 3 after a change of `balance` or a fork |
| With the fixes in `bugs/` | 6 | |

It also showed that a slow follower could put a resize off until the job's end. See [02-checkpoint-passes-a-newcomer](bugs/02-checkpoint-passes-a-newcomer.md).
