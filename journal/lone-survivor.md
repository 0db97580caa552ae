# Comparing a lone survivor

This follows `recover-origin.md`, which kept a lone survivor and accepted a drift of up to 64 steps.

Three things are wanted when one worker is left: its state must have been compared, its own variables
must live on, and a correct program must not replay minutes of work for one kill.

| Option | Outcome |
| --- | --- |
| Restart the survivor too, and replay | Exact for the state. It loses the variables, which once turned a stop into another model |
| Let the new worker replay alone while the survivor waits, and then compare | Exact. But every kill in a job of two workers would replay from the checkpoint at half the speed, for any size of state, and under `balance` the job must go on meanwhile. One rank would also hold all slots in a job that does not balance. Not built |
| Compare every job's states at every step | Every job pays for a case that takes all workers but one to die at once |
| Compare at every step where one fault can leave one worker, and replay if several faults did | Kept |

One fault is a worker or a machine. So that means two workers, or two machines of which one has a single
worker. A resize to one machine waits for a comparison as well.

After several faults the survivor is given up only if its state has gone a step or more uncompared, and
if some machine has a checkpoint. The job then goes on as if all had died.

## The cost

One digest of the state at each step, on each of the two workers. It took 5 ms of processor time for
32 MiB of float32, and 34 ms for 512 MiB, as the median of nine on a busy machine.

## What is left

`recover-origin.md` called a comparison at every step exact, and it is not. A rank reports its state with
its vote on the next step. If the only other rank dies before that, the survivor's last pass has been
seen by nobody else. Only the second option closes that, or `--recover origin`. It takes a program that
breaks the second rule in just that pass, and in none before.

Under `balance`, one worker may go on alone for many steps, as the manual promises. If all who could
come back and be compared with it die, its state is the job's.

Several survivors that all made one change agree with each other, and are believed.

## An attempt to close it

The first option was built for every lone survivor, with or without `balance`: the job gives it up, and replays from a checkpoint.

| Program | Outcome |
| --- | --- |
| Rank 0 changes the state in the pass in which rank 1 dies | Mended |
| A counter outside `state` acts after the kill | Exit 0, where the survivor had exposed it with exit 4. The check that the survivor gives is lost |
| A correct program, with one kill at step 50 of 60 | 111 passes on rank 0, in place of 60 |

That trades one silent case for a likelier one, and charges every correct job of two workers, so it was undone. Under `balance` it would also end
the promise that a killed worker is covered.

One way is left that would be exact and replay nothing. In such a job each worker keeps a snapshot from before its last pass, and the agent keeps that
step's results. A new worker gets the older state, runs that pass as a follower would, and is then compared. A snapshot took 4 ms of processor time for 32 MiB and 38 ms for
512 MiB, which is about what the digest takes, and the state's memory again. It was not built: only a job with `balance` can follow, and a replaced rank would run a
pass again that it may have ended. Under `balance` the snapshot would have to last, with all later results, until the new worker has started.
