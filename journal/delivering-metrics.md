# Giving every committed step's metrics to the program

## The problem

The manual told users to log under `if job.rank == 0 and not step.replayed`. Such a line is lost if rank 0 is killed in that pass, and under `balance` so are those of all
steps that go by while it starts again. Two ways to make the flag exact did more harm than that (`bugs/lost-pass-counts-as-replayed.md`).

## Options

| Option | Verdict |
| --- | --- |
| An exact `step.replayed` | Built twice. It made up for writes out of order, and only if a replay happened to come |
| A process of the user's that follows the ledger | Right, and `samestep steps --tensorboard` is that. But a logger's set-up lives in the training script |
| Rank 0 passes its own `step.metrics` to a callback | Not built. A new rank 0 lacks the steps that it missed, and the others' values |
| **The leader reads rows from the ledger, and sends them to rank 0** | Chosen |

Each commit records how far the callback has returned. Votes carry that number, so a step costs no further write. Rows are only ever sent from there, so a fault can repeat a row and
cannot skip one. Exactly once would need the user's logger to take part in the commit.

A pass's metrics are in the *next* commit, so rows are a step late. A row also waits for a follower that has yet to run its pass, so that the callback gets what `samestep steps` will list.
The callback runs on the main thread, between passes, with the generators put back afterwards. The state is compared around its first three batches, and later only within a budget of time.
So a callback that changes `state` once, late, on a job's only worker, was not caught.

## How it is checked

The simulator's scenario `metrics` holds each delivery to the order, the ledger's cursor to the deliveries, and the last delivery of each row to the final ledger. It is a scenario of its own
so that the seeds of the others keep their stories. `METRICS_BUGS` has the faults that it must find.

On real processes, two jobs of 400 steps, one with `balance`, each went through eight random faults: kills of rank 0, its agent, the leader and everything, stops and resizes. Each
step came exactly once, with the ledger's values. So it did with a callback that hung once, that always took longer than the deadline, or that raised at the last step until the resume.
A callback that is added to a finished job gets nothing, since no loop runs.

The promise ends where the callback returns. With Weights & Biases offline, a kill of rank 0 at step 20 lost the 19 rows that its client had not yet written, and the next processes
logged steps 19 to 99. The ledger still has them all. A way for the program to ask for rows again from some step would close that gap, and is not built.

## TensorBoard

A new event file for each call would show steps twice, so there is one, with a fixed name. Its bytes depend only on the ledger, and each value is an event of its own. So the old file
is usually the start of the new one, and the rest is appended, which is what a running TensorBoard expects.
