# No job finishes on passes that only one process has run

This replaces the recording of `lone-survivor.md`.

## The problem

If one rank changes `state` alone and then outlives the others, new workers copy its change, and the job exits 0 with another model.
0.4.0 closed this case by case, with a recording of the survivor's contributions and three functions that decided when to believe it. Six expected
failures were left, and an independent test found one more way. Each had the same shape: where the check was awkward, the state was believed.
A job without faults paid too, since two machines hashed and copied their state at every step.

## The rule

`protocol/matching.py` keeps one number, from the ledger: the step before which every pass is matched. It moves when two workers that have
each run every pass since then digest the same state. A copy shows nothing about the passes before it, so a vote says at which steps its two oldest
workers got their states. `Finish` needs the number to be the last step, and the newest checkpoint up to it is kept.

Safety rests on that alone. `leader/survivor.py` only chooses when the replay is made.

## Who replays

| Option | Outcome |
| --- | --- |
| Keep the recording, and add the rule | Not built. Under `balance` a recording has no bound, and its copies were the cost without faults |
| Restart every worker, the survivor too | It needs no `View.ahead`, and replays at full speed. But the survivor's variables go. When `lone-survivor.md` built this, a program that had been stopped with exit 4 ended in another model. Checkpoints now hold most such data, but not a generator or what no search sees. Kept for where the next cannot work |
| The survivor waits, and the others replay from the checkpoint and share its slots | Kept. The replay is an ordinary one, and the survivor runs nothing twice. So `View.ahead` stays, and `View.survivor` is new |
| Always replay at the job's end | It doubles a long job, and finds a change at the latest time. Kept only where no second worker comes, no checkpoint is left, or the step function cannot take a second part |

Three things followed from it:

- A planned change that leaves one worker, which is a shrink or a swap, first has the ranks compare states without running a step. It costs no replay.
- No pass is given up any more. One that kills or hangs every other rank fails the job, by name.
- A stop may save an unmatched state, since the ledger says what it is. `load_state` and `fork` read the same number.

## Cost

`experiments/survivor_cost.py`: two workers, 32 MiB of state, one slot of 20 ms each, and one kill. 0.4.0 and this design ran alternately, three times each.
The cores were shared with test suites, so a worker's start, which is most of the short gaps, varied widely. All runs of one length printed the same weight.

| The kill comes, after the checkpoint | Longest gap in 0.4.0 | Now |
| --- | --- | --- |
| 20 steps | 3.79, 2.54, 2.98 s | 2.69, 1.36, 1.69 s |
| 200 steps | 2.57, 0.88, 1.29 s | 12.69, 11.29, 11.39 s |
| 200 steps, under `balance` | 0.49, 0.26, 0.50 s | 12.62, 12.41, 18.67 s |

So the fault now costs all the compute since the checkpoint, on one worker: 8 s of those 11 to 13. By that, a job of two that saves every 300 s loses about
five minutes to a kill on average, and ten at worst. `catching-up.md` cuts that where checkpoints are cheap. It is a real loss, and under `balance` it is a wait where there was none. Three workers pay it only if two die at once.

The median step under `balance` went from 113, 83 and 100 ms to 43, 47 and 46 ms, since the state is no longer hashed at each. Without `balance`, on one machine, no change showed.

## What the tests found

- A step's results from before the replay were forgotten (`bugs/retry-unchecked-after-survivors-replay.md`).
- A stop still saved nothing for a lone survivor (`bugs/stop-needs-the-only-machine.md`).

The simulator's referee keeps its own account of who ended each pass, in `tests/simulation/drifts.py`, and checks it at every `Finish` of every scenario.
The scenario `survivors` changes one worker's state and kills the others. Its planted bugs each weaken one clause of the rule.

## What a kill still changes

A program's own files can differ from the unbroken run's, as they did in 0.4.0. Of six programs in `tests/programs` that write files, all kept their result through one kill,
but four left other files, in both versions. One cause is new: `collects_rows` gathers rows in its step function, and the new worker now gathers the survivor's too for the
replayed steps. Restarting the survivor as well would avoid that, at the price in the table above.

## Tests that changed

| Test | Change |
| --- | --- |
| The stories of a pass that is given up, of a recording's size, and of a comparison at every step | Deleted with what they tested. Such a pass must now fail the job |
| `test_drift_in_a_large_state_is_found_within_64_steps` | Two machines find it at step 64, as others do, and not at 11 |
| `test_a_change_in_the_pass_in_which_the_other_rank_dies_is_not_copied` | A large state's change is named one step later, since the survivor had begun its step without a digest |
| `test_a_change_in_a_pass_in_which_two_of_three_ranks_die_is_not_copied` | Exit 4, where the change used to be undone in silence |
| `test_an_optimizer_left_out_of_the_state` | With two machines the replay now rebuilds it, and a new test asks for the unbroken run's bits. The stop is asked of three machines, where it comes a step later |
| Those that count a survivor's replayed passes or computes, or name their first step | They count from the checkpoint |
| The stories of a shrink's last pass | They shrink from three machines to two. A new one covers the shrink to one |
| `test_a_stop_saves_the_state_while_the_job_waits_for_a_machine` | It has three machines. With two the saved state is unmatched, and `load_state` gives it only by number |
| `test_a_stop_waits_long_for_a_new_worker_of_the_only_machine` | The state is saved in both cases, and must be marked unmatched where nothing was saved |
| Those that count a rank's starts, or hold each successor back | They allow for the one worker that replays |
| `test_a_slow_copy_of_the_state_outlasts_every_time_out` | The machine loses its checkpoints, since no state would otherwise cross the link |
| The referee | A replayed pass needs no second process once the job is resized to one worker. The rule said so, but the referee excused only new steps |
| The outside check | It excuses no drift |
