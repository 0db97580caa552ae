# Comparing a lone survivor

This follows `recover-origin.md`, which kept a lone survivor and accepted a drift of up to 64 steps.
It is the design of 0.4.0, which `matched-passes.md` has replaced.

Three things are wanted when one worker is left: its state must have been compared, its own variables
must live on, and a correct program must not replay minutes of work for one kill.

| Option | Outcome |
| --- | --- |
| Restart the survivor too, and replay | Exact for the state. It loses the variables, which once turned a stop into another model |
| Let the new worker replay alone while the survivor waits, and then compare | Exact. But every kill in a job of two workers would replay from the checkpoint at half the speed, for any size of state, and under `balance` the job must go on meanwhile. One rank would also hold all slots in a job that does not balance. Not built |
| Compare every job's states at every step | Every job pays for a case that takes all workers but one to die at once |
| Compare at every step where one fault can leave one worker, and replay if several faults did | It left the last pass uncompared. Kept for two machines and for `balance` |
| Replay from the last compared state, with a recording in the survivor's place | Kept. See [the recording](#the-recording) |

One fault is a worker or a machine. So that means two workers, or two machines of which one has a single
worker. A resize to one machine waits for a comparison as well.

After several faults the survivor is given up if its state is uncompared, and
if some machine has a checkpoint. The job then goes on as if all had died.

## The cost of comparing at every step

One digest of the state at each step, on each of the two workers. It took 5 ms of processor time for
32 MiB of float32, and 34 ms for 512 MiB, as the median of nine on a busy machine.

## What that left

`recover-origin.md` called a comparison at every step exact, and it is not. A rank reports its state with
its vote on the next step. If the only other rank dies before that, the survivor's last pass has been
seen by nobody else. Only another run of that pass closes that. It takes a program that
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

## The recording

Some other rank has to run each pass that nobody has compared, and the survivor must not. The question was who
computes the survivor's slots meanwhile.

| Option, weighed and not built unless kept | Outcome |
| --- | --- |
| The new worker computes all slots | It breaks a body that expects one part, or data that only its own rank has |
| The agent keeps each step's results, and the new worker follows | Only a job with `balance` can follow, and a group's result may never have reached the survivor's machine |
| The agent keeps the survivor's contributions and findings, and gives them again | Kept. It keeps them for a retry anyway. The replay is then an ordinary one, on one machine or two, and the ledger checks it |

A worker sends its state with its digests, before its vote, so no commit has a comparison without its copy. A recording
ends after one step for each MiB of state, after 4 MiB of contributions, or at any other comparison. So a small state, or one
with large sums, replays one pass. Two machines still compare at every step, since a lost one may get no successor.

At first the replay counted as the new worker's proof. That would have dropped the witness from every job of two workers,
and with it a check of the step at hand. The new worker now stays untested until it stands where the survivor does.

In the replay a new worker runs a pass that no other rank is in. It does not wait at meetings. Before the last pass it is not late,
as a long pass on all ranks is not.

A pass that always kills its rank, as an export that runs out of memory does, used to be skipped, and would now have ended the job.
An independent test found that a pass which always blocks hung the job too. So the last pass has the usual deadlines, and if it
costs a second worker it is given up. The survivor's state is then copied uncompared, as before.

The simulator found two mistakes. A stop could close a replayed step, for which the survivor has only a recorded run (`pairs` seed 249).
And if the job shrank before the replay had ended, no view reported the lost pass (`job` seed 2428).

A copy took 4 ms of processor time for 32 MiB and 38 ms for 512 MiB, which is about what the digest takes.

Under `balance` the copy would have to last, with all later results, until the new worker had started, and that worker would run
every pass since. The steps would go on from a state that nobody has compared, and so would checkpoints. It was not built.

## The cases that the recording left

| Case | Outcome |
| --- | --- |
| Several faults in the very pass of the change | Mended. The job goes back to a checkpoint for the last pass too. It does so once for a step, or a pass that always kills the others would end the job. It does not if it would then halt for lack of the survivor's carried data |
| The only other machine is swapped | Mended. The swap waits for the next step's votes, which compare the states, and that step is then tried again. No pass is repeated, as it would be with the recording |
| A kill in the roll call of a resize | Mended. The new ranks made the recording useless, and up to 64 passes went uncompared. The resize is put off until the replay has ended |
| Steps slower than the deadline | Mended. The recording answers at once, so the new worker was late in every step, and each miss began the replay again: five replays in the simulator for steps of up to 6 s a slot and a deadline of 1 s. It now lags nobody until it stands where the survivor does, and keeps its state if it is late there. One that hangs in the replay gets 30 deadlines |
| A fault just after a job has grown from one worker | A mistake that the new tests found. That worker was taken for a survivor and given up, though no other had ever had a state |
| The pass kills the other ranks again | Open, and no fix keeps the job alive. Only a second run of that pass can show the change, and a pass may kill every worker that tries. More tries would only move the limit |
| A shrink to one worker | Open. From the next pass on, that worker may change the state as it likes, so this is what a shrink one step earlier gives, if the worker keeps its rank |
| `balance` | Open. See below |

Under `balance` the survivor commits steps while no other state exists, and a commit is final. So to keep a change out of the ledger, the job must
wait for a second worker, which is what `balance` promises not to do. That was built, by giving such a survivor up as after several faults.
It mended the expected failure. But in the simulator, one kill at step 50 of a job of two workers then held up the next two commits for 8.0 s on one
machine and 6.3 s on two, in place of 0.3 s, and the survivor lost its variables. It was undone. To find the change afterwards would take the recording
that the last section describes, which is not built.
