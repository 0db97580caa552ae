# Assuming that the program has looked

**Problem.** Two bugs came from trying to tell what a program had read. A rank that native code had read [went stale](bugs/rank-read-by-library-goes-stale-rest.md), and
`step.replayed` [was true for a pass that was lost](bugs/lost-pass-counts-as-replayed-rest.md). Each had been narrowed twice by a closer look, and each time a way round was left.

**Decision.** Every program counts as having read its rank, so a worker that becomes rank 0, or ceases to be, starts again. The watcher of `os.environ` is gone.
A program that uses `step.replayed` makes every rank a keeper, so the job never goes on past a lost pass.

## What a drain of rank 0 costs

Machines of one worker take steps of about 40 ms, with no spare and no checkpoint since step 0. Rank 0's is drained after step 100. The program never reads its rank.
The figure is the longest gap between new steps, in three runs each, on four cores of a busy host. The columns were not run side by side.

| Machines | 0.6.0 | The restart alone | A save first | The leader foresees it |
| --- | --- | --- | --- | --- |
| 4 | 0.16 to 0.25 s | 0.20 to 0.27 s | Not run | 0.42 to 0.59 s |
| 3 | 0.16 to 0.22 s | **12.2 to 12.4 s** | 0.34 to 0.38 s | 0.47 to 0.67 s |
| 2 | 13.0 to 14.1 s | 1.2 to 1.5 s | Not run | 1.6 to 2.1 s |

With three machines the restart leaves one survivor, whose passes had to be matched from the last checkpoint. To save first mended that, but the tests of drains then showed a second cost.
The leader took the worker that was about to go for a donor and a witness, so each drain cost a second view and a retried step. So the save was dropped, except where no worker would be left, and
`membership/first_rank.py` lets the leader plan with the heartbeat that such a machine is about to send. The ranks compare their states before the drain if it leaves one survivor, so no replay is owed.
This program starts in a fraction of a second. A real one adds its own start. A machine that dies cannot compare first, so a job that it leaves with two workers pays the replay.

The simulator's workers had never read their ranks, so it now ran this path for the first time. It found that a stop which lacked rank 0's machine restarted the only survivor, and so saved nothing.
A view that only saves now keeps its workers. [A restarted witness](bugs/restarted-rank-0-is-named-witness.md) had to be mended too.

## Who uses `step.replayed`

| Option | Verdict |
| --- | --- |
| Note a read at run time | Too late for `if step.number == 9 and not step.replayed`, whose first read is in the lost pass. It is kept for libraries |
| Search the text of the program's files | A comment, or a key of a dict, would cost a replay at every fault |
| An attribute of that name, or a `getattr`, in the parsed source of the program's own modules | Chosen. Another object's attribute of that name costs time, and no value |
| Go back only if a pass may have been lost | Not built. A lost machine cannot say, so it would spare only a worker that dies in its step function |

The Trainer and `samestep.torch` are not the program's own code, and do not read the flag. The fault tests' programs record the private one, so that they still test recovery with no replay.

A test of resumes found a regression: the self-test's restart counted as the loss of a keeper. All workers went back, so the test compared nothing. All ranks have voted on that step, so it now counts as no loss.

**What is left.** The promise does not cover a pass that was lost before an edit added the flag, or before a library first read it.
