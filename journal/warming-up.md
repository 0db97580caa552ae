# A sharded job's newcomer follows while it compiles

**The problem.** A machine that [enters](entering.md) a sharded job votes in its first step, so that nobody need keep new weights for it. That step waited for its first slot.
With `torch.compile` and a cold cache, a pool whose steps took 0.5 s stood for 21 s.

| Option | Outcome |
| --- | --- |
| [Prove first](weights-from-everybody.md), beside the others' slots | Built. It hides one step's time, and no more |
| Compile on the program's own first state, and take the job's afterwards | The step function is known only after `join` has returned. The code between the two may have read the state, or `job.step` |
| Compile, and then start again with a warm cache | The second worker still traces the model, and the program's side effects happen twice |
| Its agent votes, and keeps the results for the worker | Without a worker's waits the agent cannot know when it has them all |
| **It follows, as in any job, and a step's results include the differences** | Kept |

## When

Each worker reports how much longer its first computing took than its second. Newcomers follow if some member's took over a step and 2 s longer.
Otherwise they enter as before, which gives them slots about three steps sooner.

A follower's donor takes a snapshot, and the machines keep differences in turns. That comes out of the twentieth of memory that the budget leaves alone, so **the weights must be under 1/300 of a machine's memory**: 55 MiB of 16 GiB.
With larger ones a step still waits for whatever of the compilation outlasts it. Each machine keeps at most 1 GiB, and when that is used up the job waits for the follower.

## How

- The machine is `behind`, so it has no place among the holders. It is let go between two steps, and not while a checkpoint waits for other followers.
- Its donor copies the state only before a step function begins, since that may move the weights for a moment.
- No difference is kept unless some machine has been let go.
- Once it has caught up, a view gives it a place. It may still be a step behind then, and the step waits for that. The same serves the job's end and a stop.
- It keeps its workers across views, unless one of them is lost or changes to or from rank 0. Then all start again.

## Measured

`experiments/compiling_newcomer.py`: three machines and a fourth with a cold cache, on four cores of a busy host. Each is one run.

| | Before | After |
| --- | --- | --- |
| The usual step | 0.53 s | 0.59 s |
| The longest step | 20.6 s | 0.81 s |
| The newcomer has slots after | 28 s | 33 s |
| Steps committed meanwhile | 15 | 54 |

The simulator's `warming` runs the sharded churn and faults with newcomers that follow, and with a leader that changes its mind.
Two pools of the promise checker ran with following forced on, and had no wrong value. In one, `job.checkpoint` came while a machine followed, and that step was begun again, as it is in an unsharded job.
The other stood from step 37, when a notice left three machines that its state did not fit.
