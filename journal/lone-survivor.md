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
