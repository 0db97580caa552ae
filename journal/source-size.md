# Did the work on correct programs make the source smaller?

No. The aim was that replacing guesses by a stated guarantee would leave `src/` smaller than at
1f57569. That work added 1,187 lines, and a second attempt to shrink it took away 16.

## How the lines are counted

A commit's net lines are the added less the deleted in `git show --numstat COMMIT -- src`, with
comments, blank lines and C. A commit counts if it mends a wrong result, a needless stop or a fault
of the machine around the job, or makes a cut that the guarantee allows. One that also brings a
feature, such as `RUN/logs`, counts whole. All of `src/` went from 31,337 lines at 1f57569 to 37,600
at 3386a56, and the rest of that is features.

| Commit | Net lines | Subject |
| --- | --- | --- |
| 3693c28 | 8 | Group torch's layouts in state/torch |
| f892a2e | -168 | Stop calling the loss twice, and group the shared update's files |
| 93fd3c3 | 44 | Give a lost machine's place only to one of its size, and reuse slow spares |
| 8aeff9e | 1 | Free an attempt when it closes, without the collector |
| e623494 | 57 | Never read a stale result from locked or pinned memory |
| 5279cc7 | 112 | Restart nothing in a run without faults, and add --recover origin |
| 60117ce | 100 | Type Delta's partitions by its log, and refuse a card's reader options |
| 10361fa | -2 | Let the writers of a checkpoint differ in what has no effect |
| 6f0e3a7 | 102 | Save float8 and mapped weights, and ignore look-ups in an optimizer's state |
| bd6881d | 129 | Check a chunk's header before its payload is read, and bound early chunks |
| 5cbecc8 | 229 | Keep workers' output in RUN/logs, show bars, and outlive a full log disk |
| 5279014 | 322 | Share an update wherever the bits are equal, and move only what has no alias |
| 1932f78 | -1 | Load an optimizer's imports ahead for every script that opens with torch |
| aeeaff5 | 64 | Make a rerun write nothing twice, and name the step that the loop saw |
| c4c21e9 | 35 | Let a refused resume change nothing |
| faaa9e1 | 0 | Say that ranks left the loop before the step that the others are at |
| 2cb86f3 | 65 | Name what a program carries outside its state, and guess nothing |
| 4b6b60b | -2 | Order an optimizer's entries alike after the program has dropped one |
| 8e4570d | 27 | Give the history's checks of the state and its index of commits a file each |
| 352d7bd | 1 | Look for carried data by the count of steps, and bound the guard's search |
| 2d81068 | 1 | Name grad_norm in the stop for a gradient that is gone |
| 206ce75 | -2 | Spend less on each parameter group's bookkeeping |
| 8e1e56c | 4 | Check the state at the same steps on every rank |
| 79096cd | 9 | Divide whole buckets for a model that is never shared, and record the designs |
| f2912f4 | 15 | Look at more places for carried data, and not at an optimizer's own groups |
| 0fd372f | 2 | Drop a trial's results when the program or the data plan changes |
| e9cd6bf | 32 | Stop again when the writers of a checkpoint hold different states |
| 58d3930 | 3 | Let one rank keep an array of which the state comes to hold a view |

The deletions were made: the analysis of the loop's source, the second call of the loss, the guard's
exemptions, and the search of the heap. But what replaced them is as long. Naming carried data needs
a sampler for every kind of value, and an update that is right for any memory needs both a
comparison and a way to skip it.

## The second attempt

We read nearly all of `state/`, `torch/`, `worker/`, `storage/`, `postmortem/`, `core/order` and
`client.py`, and parts of `data/`, `cli/`, `launcher/` and `coordinator/`. vulture listed only public
names, hooks and formats that are loaded by name. A search for repeated runs of three lines or more
listed mostly signatures, imports and messages. What was written twice is now written once. The mends
made beside it took back most of that.

| Commit | Net lines | Subject |
| --- | --- | --- |
| 6eb21e0 | -12 | Write every durable file through one function |
| 0693680 | 11 | Leave torch's late modules to the workers if any own module names their variables |
| fce86c6 | -8 | Compare every rank's state and settings before a checkpoint counts |
| 2be917f | 7 | Record which states leave out look-ups in an optimizer's state |
| 7253849 | 1 | Let train take a scheduler under torch 2.4 |
| 2621181 | -5 | Explain a failed file operation in one place |
| cee618f | -7 | Check a program's names and returned keys once |
| 04e4b3d | -28 | Note NaNs as the state is flattened, and find overlaps and copy arrays one way |
| bc6a08b | 1 | Replay the last release's steps with their empty optimizer entries |
| 3ad7adb | -7 | Defer other messages in one place while a worker awaits a reply |
| de42e81 | 13 | Load torch's late modules ahead for a program that only reads one of their variables |
| b613f3e | 18 | Stop for a layer's setting only if the loop also leaves it different |

Each larger cut that we found gives up something that was measured, or that a right answer needs.

| Cut | Lines, estimated | What it would cost |
| --- | --- | --- |
| Load nothing ahead in the template | 200 | [A killed worker](starting-workers.md#a-start-that-runs-twice) takes 1.44 s for 0.19 |
| Let no tensor follow the machine's copy | 250 | [943 ms a step for 829](safe-sharing.md#what-it-costs), and most of the saving in memory |
| Never sort small keys | 90 | Ranks that call in different orders sum about ten times slower |
| Prepare no memory for a snapshot | 75 | [A longer stall](checkpoint-stalls.md) at each checkpoint |
| One search for both the guard and carried data | 50 | A scheduler inside a library's object would go unseen |

Together they are under 700 lines, so even all of them would not reach the aim. That would take
dropping a feature, such as the shared update or the naming of carried data.

We wrote a shared way to divide tensors among ranks, for the NaN check and the update, and took it
out again: it needed a further parameter, and saved next to nothing.
