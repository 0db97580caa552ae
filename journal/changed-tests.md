# The tests that changed after 0.4.0

A test may change only if it stays as strict, or a new rule outdates it. Every changed or deleted test, harness and referee from 32862d7 to 995ef822 was read for that,
independently of the change. Where the diff gave no reason, the old form was run on the new code.

## Made strict again

| Test | What had been eased |
| --- | --- |
| `test_a_stop_saves_the_state_while_the_job_waits_for_a_machine` | Three machines for two. It has both now |
| `test_a_resize_waits_for_a_worker_that_follows_alone` | Three workers for two. It has both now. With two no pass is lost, but the follower is restarted, since a copy cannot match its donor |
| The survivors' stories | Two had lost the large state, one the check that the survivor lives, and all the name of the key |
| The referee, `drifts.py` | A planned single worker's replay excused an older drift. It now excuses only the lack of a second process |
| The scenario `shards` | It no longer had to meet a resize or a lone survivor, and no fault was aimed at the middle of a piece's move |
| `test_a_slow_copy_of_the_state_outlasts_every_time_out` | It copied step 0's state, which is half as large, and which the new worker has anyway. It copies a later step's again, and counts the bytes on the link |
| Two expected failures | They were not strict, and do not race. A third failed under conda-forge's Python only for lack of `os.memfd_create` |

None of these exposed a bug in the product. The faults in `shards` found one in the simulator, which checked a slow save against the ranks of a later view (seed 51).

## Rightly outdated

| Rule | Tests |
| --- | --- |
| [A run is an entry in the ledger](runs.md) | Those that gained `adopt` or `resume`, or expect a refusal. A cut-off or late host exits 69, and no longer waits without limit. A stop with no agent ends its run. Hooks shorten only the product's long waits |
| [Matched passes](matched-passes.md) | Those listed there, and those that count or await one more worker for the replay. `test_a_lone_survivor_shows_what_the_other_rank_lost` needs a second checkpoint, or the replay from step 0 rebuilds the lost data. Two machines find a large state's drift within the promised 64 steps, not at once |
| [Carried data is saved](saving-carried-data.md) | The deleted tests of timers, caches and printing. Refusals now use data that cannot be saved. A queue that nobody empties is saved, so its test's thread takes from it |
| [One name, one function](named-evaluations.md) | A function that reads its rank repeats one part, and its timings need `varying`. The changelog says so |
| [Pure snapshots](pure-snapshots.md) | A second restore is no longer tried, since the bytes must be equal, which is stricter |
| [Encryption](encryption.md) | A relay cannot find a value to forge, so it flips, swaps, repeats and cuts. The forgery with a right checksum moved to two tests in one process |

The simulator's other changes follow new messages. `test_no_checkpoint_passes_a_newcomer_whose_heartbeats_are_lost` gained a wait, and keeps its assertions.
The new check of tokens excuses a newcomer whose folder hangs, which is a departure that `runs.md` explains.

`.ci/run` still runs every test, and the README's commands without PyTorch. Only the 46 tests for a GPU were skipped in every stage. Where conda-forge is at hand, the slow tests now run on its Python alone.

No expected failure pins a seed. `test_a_seed_that_once_failed` does, and since the messages have changed, its six seeds are now only six more runs.

## Two outside checks that no longer run as written

| Bug | Why | Evidence |
| --- | --- | --- |
| `waiting-agent-ignores-new-leader` | It needs `samestep resume` | With that added it holds. Its twin in `test_histories.py` has one coordinator for three, and hangs when the fix is taken out |
| A chunk that fits no route | It uses the old seal | With the cipher in its place it holds. Its twin in `test_data_path.py` has eight variants |

## Tests that raced

| Test | Cause | Change |
| --- | --- | --- |
| `test_below_its_minimum_the_job_waits` | Two kills are not simultaneous, so the leader may first make a view of two. Seen in 2 of 5 runs that shared one core | It takes either wording of "two machines are gone" |
| `test_a_fault_during_a_resize` | By reading only: the job goes on while a new machine starts, so a slow start misses the trap's step | It waits for the new worker before it lets the step go |
| `test_entries_survive_a_resume_on_other_ports` | [A bug in the product](bugs/sweep-misses-stale-note.md) | None, but that its ports stay reserved |
| `test_hosts_that_were_given_a_copy_of_a_run_keep_their_own_ledgers` | Not found. Its log was lost, and it passed in ten later runs, five of them on one core | None |

The changes in this last table have had no second reader. Nor has this one: two programs of `test_train.py` keep a child's pid on a scratch object, so that whole checkpoints can still be compared.

## A second reading

It covered the changes after 995ef822, and those of the first reader. Three are looser:

| Test | How |
| --- | --- |
| `tests/promises/check.py` | It accepted a neighbour's share in any replay, and did not check that a survivor waits. `check_survivors` now does both |
| The planted bug "a new worker needs no proof" | A story without `balance` catches it, in place of the seeds of `followers`. Four other bugs moved to stories too |
| `test_below_its_minimum_the_job_waits` | It accepts either wording for two lost machines, since their time-outs race |

## The soak's count of threads

The short soak failed once with equal bits and a sound ledger. An agent starts 24 data threads, once, at its first large sum, and the soak's vector is large only on
two machines. Its ledger shows that size first in view 96 of 139, so the rise from 10 threads to 34 fell between the two quarters that are compared.
Seven of them also began one by one, as more connections were made, and now begin together. The soak visits that size before its first fault. Its slack, faults and seed are as before.

## Whole totals in place of a sample

See `named-evaluations.md`.

| Test | Change |
| --- | --- |
| `test_a_named_function_that_logs_its_rank_is_computed_once_on_each_rank`, and two in `test_stored_evaluations.py` | They counted one repeated part for each rank, and now count exactly one whole pass |
| `test_two_functions_that_differ_only_in_later_parts_are_stopped` | It was an expected failure that wanted each rank's own sums. It wants the refusal, as for functions that differ in every part |
| `test_evaluation_scheduler.py` | Its workers give no sample. The ranks that must be refused differ in one task only. Three tests that forbid any computing after a new leader now use functions that read the same, since a match that was not yet stored costs a pass where it cost a sample. Unlike functions must still get the stored sums |
| `activation_hooks` in `test_programs.py` | `batches` is named too, and what it prints after a resume is now compared |

## The restore when the loop begins

[The state is restored later](restoring-when-the-loop-begins.md), and so is that of the stand-in job in `tests/state/test_restored_data.py`.

| Test | Change |
| --- | --- |
| `test_what_is_read_from_the_state_after_join_has_its_first_value` | It no longer asks that a copied worker's first values differ, since they do not. `test_what_comes_from_other_first_weights_is_named` has the case in which they do |
| `test_what_belongs_to_a_process_is_left_to_it`, and the one on a teacher | A checkpoint has a few bytes on the preamble, so they ask that no name is carried. The first reads the first state |
| A copy of zeros, and a first value from the size | They were refused, and must now give the right values |
| `tests/open/test_late_data.py` | Its case passes, and has moved to `tests/interface/test_carried_data.py`. It now has the case that is left |
| `test_a_generator_that_is_first_used_at_the_step_of_a_kill` | The donor's search now sees that generator before any doubt arises. A hidden one must still lead to the trial, and both must give the unbroken result |
| `reference_model` in `tests/programs` | It must now carry nothing |

## SIGTERM as a notice

See `leaving-with-notice.md`.

| Test | Change |
| --- | --- |
| `test_sigterm_on_a_host_that_reaches_only_the_followers_stops_the_job` | The host was a spare, which now just goes. It is a member of a job with no spare, and must still stop the job |
| `test_a_stopping_host_whose_spare_has_stopped_does_not_wait_for_a_leader` | It signalled the spare itself, which the launcher now does first. The leader is killed before the signal, and the host must still exit 75 long before its deadline |
| The simulator's fault `stop` on an agent, and four stories | They call `take_notice`, which is what SIGTERM now does. Their assertions are the same |
| `test_only_the_pod_that_is_ended_exits_and_its_replacement_resumes` | Only its set-up is now shared with another test |

## Streamed gradients

| Test | Change |
| --- | --- |
| `lose_a_machine_in_a_step_with_no_update` | Its planted bug needs a step that ends before the pieces have moved. Sums now take more messages, so none of its 30 seeds had one. The story delays the blocks by 0.1 s. The seeds and checks are as before |
| `test_a_pieces_sum_goes_only_to_its_holders_and_zeros_go_nowhere` | A piece's sum was one reduction on the data threads. It is now a subtree to the owner and a total to the holders, and the test checks the same three things of those. The additions are checked in `test_streaming.py` |
| The simulator's sharded worker | It gives each slot's pieces after that slot, asks for room, and says which it leaves out. It used to give all at the end. The checks of sums, norms and pieces are as before |
| `test_every_piece_has_its_copies_and_the_load_is_even` | An owner had an even share and one piece at most. It may now have 1.2 shares, and the test also bounds what a machine holds by that. See [the placement](placement.md) |
| `test_a_change_moves_little_more_than_it_must` | Stricter: 1.1 times the least for one machine, where it was 2.7, and 1.2 for twelve |
| `test_copysets_are_few_and_the_ledger_has_a_byte_for_each_piece` | The entry now has a table of copysets, so it may have 200 further bytes, where it had 50 |
| The simulator's count of a piece's copies at each commit | It leaves out the machines that are `behind`, which have no vote |

## With editions of the program

`replay` and `fork` now run the job's own copy unless a script is named.

The first two rows were checked independently, against the diff, and are as strict as before. The referee now compares with the program's own stages, and no longer with the leader's word.
One case had lost its test: an edited file, no script named, and no copy to run. `test_without_a_kept_copy_an_edited_file_is_refused` has it.

| Test | What changed |
| --- | --- |
| `test_fork_and_replay_compare_the_next_state_that_the_ledger_has`, `test_past_the_last_recorded_state_only_the_jobs_own_program_is_trusted`, `test_a_fork_is_not_rebuilt_with_a_changed_program`, `test_replay_reruns_the_step_and_changes_nothing` | They name the script that they have edited. Their checks are as before |
| The simulator's referee | It takes a step's slots from the job's stages, if it has any, and otherwise from the commit before, as it did |
| `test_kills_a_lost_machine_and_a_resize_change_no_bit`, with `balance` | It counted on the job's waiting for each successor, and now asks for that with `--min-machines 4`. Its faults and checks are the same. `test_sharded_churn.py` has a job that goes on. See [entering](entering.md) |

## Pools

| Test | Change |
| --- | --- |
| `Job.left` in `tests/simulation` | An agent may now be turned away for other bits, but only if the program forgets something or a fault has changed a worker. Any other leave still fails the seed |

## Replaced coordinators

| Test | Why |
| --- | --- |
| The referee of the simulator's `seats` | It forbade any term of an ended set that lacks the change. A paused candidate may win an earlier term, which commits nothing (seed 145). It now forbids later terms, and its planted bug is still caught |
| `test_ledger_files.py`, `test_large_steps.py`, `test_other_users.py` | They pass `Seats.of(...)` where they passed a list, and assert the same |

## Spares that start slowly

Each of these failed once on a loaded host, and fails every time if the spare's template sleeps for 6 to 8 s first. With that sleep they now pass. No assertion has changed.

| Test | Cause | Change |
| --- | --- | --- |
| `test_the_job_shrinks_to_its_minimum_and_grows_back`, and all users of `Cluster.reviewed` | The job grows only once the spare has called `join`, for which the test allowed 3 s. The job then finished on two machines | `reviewed` also waits until `status` shows no spare as `starting` |
| `test_a_spare_does_not_run_a_module_that_was_edited_before_it_was_called`, `test_a_lone_spare_runs_the_files_of_its_launch` | An agent is heard before its template has copied the modules. The test's edit came in between, so it counted as part of that launch, and the spare was turned away | They wait for the copies |

## An independent check of the changes for pools, notices and seats

| Change | Verdict |
| --- | --- |
| `Job.left` | Sound. It excuses one reason, and only where the program or a fault gives other bits |
| The referee of `seats` | Sound. Only terms after the one that chose a change must carry it. A commit in an earlier term would still fail the checks of the ledger |
| `Seats.of(...)`, the Kubernetes test's set-up, `take_notice` in the simulator | No assertion differs |
| `test_a_stopping_host_whose_spare_has_stopped_does_not_wait_for_a_leader` | As strict. The host now has no leader from the start |
| `test_sigterm_on_a_host_that_reaches_only_the_followers_stops_the_job` | As strict for a member. It had lost the spare that is cut off from the leader, which `test_a_spare_that_reaches_only_the_followers_goes_at_sigterm` brings back |

## One word for the step function

Three tests expect a message that now says "step function" for "body". Nothing else in them changed: `impure` in `tests/interface/test_mistakes.py`,
`test_a_body_that_changes_the_state` in `tests/faults/test_determinism.py`, and `body` in `tests/postmortem/test_evaluate.py`.

## A reading of "Whole totals" and "The restore when the loop begins"

It was independent of both changes. The scheduler's tests and the restore's were judged from their diffs, and the rest from their rows.

| Tests | Verdict |
| --- | --- |
| The counts of calls, the former expected failure, and `activation_hooks` | As strict, under the new rule |
| Three tests of the scheduler that took equal reads | Weaker. Each has unlike reads again beside the equal ones. Two then forbid any computing in a replay, once a commit has stored the match. The third wants the first sums from a new leader, but allows the pass that an unstored match costs |
| `test_ranks_share_the_work_and_training_cannot_tell` | It was missed, and failed. Its program logged its rank, so the file's tests of faults shared no part either. It logs its pid now, and each record must be computed exactly once, which is stricter |
| The six rows of the restore | Rightly outdated. `not carried.names` is less than empty bytes, and only the test of the teacher bounds the size. The visible generator no longer has to cause a doubt, but its hidden twin does |

These changes were read later, [below](#a-last-reading):

| Test | Change |
| --- | --- |
| `tests/open/test_body_and_pass.py`, and the case of `test_late_data.py` | They pass, and have moved to `test_data_that_is_read.py`. The open case now dies in the pass of its first change |
| `test_no_job_ends_without_the_rows_that_a_rank_has_collected` | Its kill passes, in `test_keepers.py`. Its shrink wanted the rows, and now wants a refusal by name, and then the rows at the old size or with `--recover origin` |

## A trainer's callbacks

| Test | What changed |
| --- | --- |
| `test_a_callback_that_no_variable_holds_keeps_its_data_over_a_resume` | It is now `test_what_a_callback_does_not_export_survives_a_resume`, on a smaller model. No variable holds that callback either, and it is also an `ExportableState`, which was not searched |

## A check of the rows on streamed gradients and placement

| Row | Verdict |
| --- | --- |
| `test_kills_a_lost_machine_and_a_resize_change_no_bit` | **It was weaker**, since `--min-machines 4` took away the overlap of the faults. The first workload runs again, beside that one. It may replay once, and only for the lone survivor at step 6. Its last trap waited for a slot of rank 0, which a machine that enters need not get, and now takes any rank's |
| `test_every_piece_has_its_copies_and_the_load_is_even` | **Looser, and it stays so**: 1.2 shares is the design, and what a machine holds had no bound before. The memory's budget now counts the real load |
| The size of the placement's entry, the movement's bounds, the count of copies without `behind` | Sound. A machine that is behind holds no piece, and the voters must still have every copy |
| `lose_a_machine_in_a_step_with_no_update`, `test_a_pieces_sum_goes_only…` | Sound |
| The simulator's sharded worker | Its checks are as before. But it takes its time for each slot, and not for each claim, which the row does not say. See below |

## A true budget

See [the memory](sharded-memory.md).

| Test | Change |
| --- | --- |
| The time limit of a simulated sharded job | Seed 98 had 7 steps of 10 s of compute, and 60 s for them. The limit is now at least 1.5 times the compute on the slowest worker alone. Other jobs' limits are as before |
| `test_the_large_target_fits_at_every_size` | Width 4 begins at 21 machines, where it was 20, since a save's room is now counted |
| `test_that_would_catch_a_gate_that_is_always_open` | That job's width is now 2, so the planted bug hoards 2.7 gradients. It must exceed 2, which is the bound of the test that it backs. It was 4 |
| The simulator's sharded worker | It asks for room before its first slot too, as the real one does |
| The planted bugs of `pools`, `sets`, `seats`, `stages` and `churn` | They moved into `test_a_planted_bug_is_caught`, and begin with their recorded seeds |
| The planted bug `spoilt bodies are kept` | Several hundred seeds of `pools` did not catch it, so a story does: `test_no_body_is_kept_that_has_used_an_odd_machines_results` |

## The full disk

`SmallDisk.fill` opened every entry of `checkpoints/`, and failed on the new folder `programs/`. It now holds every file at any depth. No assertion changed.

## A last reading

It was independent of every change, and covered the diff since a4e8fe7d of each test that existed then, but for `test_restored_data.py`, which was read before. Nothing was run for it.

| Change | Verdict |
| --- | --- |
| `test_body_and_pass.py`, and the case of `test_late_data.py` | Stricter. Both expected failures must now pass, with the same programs and results. The first has four more kinds of data. The second is in `test_carried_data.py` |
| `test_no_job_ends_without_the_rows_that_a_rank_has_collected` | As strict for the kill. The shrink promises less than the expected failure asked, but loses no row. Where the job shrinks by itself, that refusal was [a bug](bugs/pool-halts-without-a-keeper.md) |
| `test_ranks_share_the_work_and_training_cannot_tell` | Stricter |
| `test_a_callback_that_no_variable_holds_keeps_its_data_over_a_resume` | As strict, with the same stop and count. A callback that is no `ExportableState` now meets only a kill there, which also restores it from a checkpoint |
| `Cluster.reviewed`, and the two tests that wait for the copies | As strict. They wait for a condition, within the same time-out. No test now edits a module between an agent's first heartbeat and its copy |
| The three messages with "step function" | As strict |
| The time limit of a simulated sharded job | Looser, and rightly: 60 s were less than seed 98 had to compute. It follows from the seed's workload, and a hang still fails |
| The other rows of "A true budget" | The gate's planted bug still breaks the bound of the test that it backs. `spoilt bodies are kept` is caught by its story, which passes without it. The two rows on room and the target were judged from their words alone, and follow the new budget |
| `SmallDisk.fill` | As strict. It holds every file that it held before, so the disk gets no room back |
| `check_survivors`, in the outside check | Stricter. It only adds verdicts, and a test breaks each of its three |

These had no row:

| Test | Change | Verdict |
| --- | --- | --- |
| `test_kills_a_lost_machine_and_a_resize_change_no_bit` | Its case with `balance` and no minimum is back, and may replay once, for a lone survivor at step 6. Its last trap holds any rank's slot at step 7, where it held rank 0's | The bits are checked as before. "No replay" now holds only with `--min-machines 4`, so a job that goes on without its successors is promised less |
| `test_a_planted_bug_is_caught` | The search moved to `catching.py`. It no longer matches the hint on how to replay a seed. Some recorded seeds were renewed | As strict for the bugs: the same range, a crash does not count, and none of the earlier ones has left the search |
| `test_a_finished_job_that_is_run_again_writes_a_lost_piece` | It was an expected failure | Stricter |
| `test_the_readme_example_prints_what_the_readme_says` | It is `test_a_librarys_example_prints_what_its_page_says`, and has JAX's page too | As strict |
| `test_two_functions_that_agree_on_the_common_part_are_not_mixed` | Its passing case is `test_two_functions_with_other_code_are_not_mixed` | As strict |
| The outside check's nemesis | It replaces coordinators only under `--replace`, and only then always lets the first start settle | Earlier seeds draw the same faults |
| The outside check of pools, with `--only notices` | It has one coordinator apart, where it had three, or the pool's own. See [the reason](outside-check-of-pools.md#wrong-guesses) | Narrower. Notices to a pool with its own coordinators are now checked only with time-outs of 4 s |
| `test_folders.py`, `COUNTS_ITS_WAITS`, `test_slurm_script.py`, the simulator's disks and ledger | New arguments, names and hooks | No assertion differs |
| `tests/scheduling/gate.py` | A long test starts only after 1.5 s with idle cores, where it was 0.1 s | No test's limit changes, but the suite loads its host less |

The case `status-lists-lost-checkpoints` counts the entries of `checkpoints/`, which now has the folder `programs/` too, so its set-up fails. A copy that counts only `*.safetensors` holds.

## A note of a kept seat

The rows of `test_a_note_holds_only_while_the_seat_was_kept` shared one database id. A guard deletes the other notes of its database, so a row that ran beside another could lose its note.
Each row now draws its own id. No assertion changed.

## A machine with another protocol exits by itself

`test_what_shows_before_a_machine_has_a_place_costs_no_view` killed that machine. It now requires that the machine exits 2.

## Five looser checks, made exact

| Check | Was the old one wrong? | What is checked now |
| --- | --- | --- |
| No replay in `test_kills_a_lost_machine_and_a_resize_change_no_bit` | Yes, where three faults leave one compared worker: that replay is promised | It replays exactly once if no successor has run the pass of step 4, and otherwise never. The old workload took the first branch in 4 of 4 runs. The new case `spaced` took the second in 3 of 3 |
| 60 s for a simulated sharded job | For one of 157 runs of `shards`, in which some worker computed for 66.7 of 67.4 s. But 12 had been given more time | A job that passes the old limit fails if no worker computed for a quarter of that limit. The most in those runs was 4.7 s. The cap of 1.5 times one worker's compute stays, and alone bounds repeated compute |
| An owner has an even share and one piece | It contradicts [mending](placement.md#mending): 122 of the test's 320 placements break it | The old bound, for a first placement on each of those pools. No owner has more than one of its pieces above another holder of that piece. A machine holds 1.2 shares, with no piece on top |
| `smooth`: no worker begins a step twice | Only for a follower, which may prove itself after its first pass. The exception for old workers came from a misread record: the newcomer makes that call, as rank 0 | An old worker repeats nothing. A record in which each repeats slot 0 passed before, and now fails |
| `seats`: every term of an ended set has the change | Only for a candidate that hears late that it had won | That ballot must have begun before the set ended, in a lower term, and its leader must never report an entry. One of 300 seeds gets there |

A wrong guess: a successor that has only run the pass of step 5 was thought to spare the replay. It does not, since no vote has compared its state yet.

The new database ids in `test_a_note_holds_only_while_the_seat_was_kept` were read independently. Both guards of a row share one, so it is as strict.

## Every rank is a keeper

These pinned the loss of [a rank's own data](bugs/ranks-own-data-lost.md).

| Test | Change |
| --- | --- |
| `test_losses_and_what_the_step_function_collects_cost_a_fault_no_replay` | Rank 1 lost its list. The same count of passes is now required where only rank 0 has the list, and for the old program under `--recover lossy` |
| `test_an_optimizer_left_out_of_the_state`, `test_a_young_job_that_was_stopped_for_other_bits_begins_again` | They give `--recover lossy` to get their exit 4. By default such a job now ends in the unbroken run's bits, which `test_a_replay_rebuilds_such_an_optimizer` requires. That also has the lone survivor's test |
| `test_a_pool_goes_on_and_names_the_data`, `test_a_job_above_its_minimum_does_too` | The job must now wait by name, and go on when a machine comes. The first is renamed |
| `test_what_no_keeper_holds_outlasts_a_kill` | It passes, as `test_what_every_rank_carries_outlasts_a_kill`. Its sum has another name, since the loop overwrote `total` |
| The two tests of a refused size | They expect the refusal's new words |

## The first and the last state in `join`

| Test | Change | Why |
| --- | --- | --- |
| `test_a_copy_of_first_weights_that_a_new_worker_cannot_build_is_the_jobs` | It expects the right result, where it expected a refusal | The worker now gets the first state. `test_other_first_state.py` has the refusal |
| `test_a_program_that_begins_no_loop_is_refused` | Its job is stopped, not finished | A finished job gives the last state, which `test_no_step_left.py` checks |
| `test_only_the_last_weights_are_exported` | The guard that exits prints the result too | That guard is now taken, with the last weights |
| `test_a_first_step_that_is_only_shown_costs_a_finished_job_no_replay` | Replaced by `test_a_finished_job_that_is_not_asked_where_it_begins_replays_nothing` | Any read now costs that replay, since the source is no longer asked |
| `test_other_first_weights_do_no_harm_to_an_ordinary_preamble` | It keeps the rank, not the first step | With no checkpoint of step 0, whole numbers are compared too |

## Reruns of an earlier release's job

`tests/promises/upgrade.py` gives `--trust` to its `replay` and its `fork`, since an earlier release left no [note in the home](trusting-a-folder.md). It compares the same digests.
The expected failure for `tar -A` now has its bug's name as its reason. No assertion changed.

## A launch that waits for the next one

| Test | Change | Why it is as strict |
| --- | --- | --- |
| `test_a_launch_that_is_older_than_a_stop_does_not_resume_the_job` | It waited for the late host's agent to start. It now asserts that none starts | The launcher still calls meanwhile, and the exit codes and the halt are checked as before |

`test_a_lost_piece_comes_back_from_a_checkpoint` pinned a replay from step 3 beside a checkpoint of step 6. That was [a bug](long-steps.md), and it now requires exactly step 6.

## A swap's view may go back before the pass that it ends

The referee required that such a view reports the pass as lost. In seed 1048 of `departures` a swap and a notice meet under `--recover origin`, and the view starts before that pass, so it runs again.
The check now allows that case alone, as invariant 10 does.

## A reading of the changes after efea05b5

It was independent of each of these. It does not cover "Five looser checks, made exact".

| Change | Verdict |
| --- | --- |
| `test_a_first_step_that_is_only_shown_costs_a_finished_job_no_replay`, `test_other_first_weights_do_no_harm_to_an_ordinary_preamble` | **Looser.** Each hid [a fork that is now stopped](bugs/first-step-stops-a-fork.md), which has its expected failure |
| `test_a_copy_of_first_weights_that_a_new_worker_cannot_build_is_the_jobs` | Stricter |
| `test_a_program_that_begins_no_loop_is_refused`, `test_only_the_last_weights_are_exported` | As strict. The finished job must now export the last weights |
| The five rows of "Every rank is a keeper" | As strict for results. The old checks stay under `--recover lossy`, and the default must give the right data. By default a list on every rank now costs a replay, as intended |
| `test_a_launch_that_is_older_than_a_stop_does_not_resume_the_job` | As strict for the outcome. It no longer has a late agent call, since none starts |
| `test_a_lost_piece_comes_back_from_a_checkpoint`, `test_what_shows_before_a_machine_has_a_place_costs_no_view` | Stricter |
| The referee's swap, and `--trust` in `upgrade.py` | Sound. Only a pass that the view runs again is excused, and the same digests are compared |

## Two tests of followers depended on timing

Each failed once at a load of 60. No assertion changed.

| Test | What happened | Change |
| --- | --- | --- |
| `test_a_body_that_fails_without_a_part_makes_the_job_wait_instead` | A machine seemed slow and lost slots, so a worker that was not following had no part | Its leader keeps the counts even |
| `test_under_train_a_donor_a_newcomer_or_a_stand_in_dies` | The job ran its last step before the new machine had entered, so no trap sprang | The others wait five steps on, until the new workers have started or a trap has sprung |

## Programs of tests that new rules outdated

A whole run found these. No assertion changed.

| Test | What happened | Change |
| --- | --- | --- |
| Those of `tests/pytorch/test_train.py` that compare checkpoints | The plain loop is the program's own generator, so checkpoints now have digests of its arguments, as values made after `join`. All tensors were equal | It reads them from the program's object. Whole files are still compared |
| `test_data_that_no_search_sees_is_exposed_though_the_job_is_shorter_than_the_check` | A descriptor's offset is now restored, so `check` rightly passed | The hidden data is the umask |
| `test_an_export_that_is_read_before_join_stops_nothing` | A lambda read the global `n`, so it counted as carried, and a kill replayed a rename that cannot be repeated | The lambda takes the number, so the new worker copies the state, as before |
| `test_a_program_is_its_plain_twin_and_faults_change_no_bit` | It took `test_benchmarks.py` for a training program | It leaves out files of tests |

## A planted bug that a second guard hides

`more pieces than it has room for` made the leader leave a member's surplus pieces out of a view's plan. A member now drops what the plan lacks, so its room is never exceeded, and six minutes on eight processes found no seed.
With the drop taken out as well, the old seed catches it again. Two stories in `test_long_step_stories.py` replace the search: the same bug must lose pieces that should stay, and a member that drops nothing must cause the old violation.
Nobody else has checked this change, or the one to `seats` below.

## A reading of the five exact checks, and of the followers' tests

It was independent of each of these.

| Change | Verdict |
| --- | --- |
| The replay after three faults | Stricter: each run has one allowed outcome, where it had two. Only read |
| A simulated job's overtime | Stricter. A planted pause of 61 s failed all of 40 seeds of `shards`, and 3 of them by the new check |
| Placements | Stricter. Mending up to 1.21 shares fails all 40 seeds. A mended placement's owners are still allowed more than at first, as its row says |
| `smooth` | Stricter for old workers, and a falsified record tests that. Only read |
| `seats` | **Looser than its row said.** The end of any later set also excused an old set's ballots, even those that began after their own set had ended. Now only its own set's end counts. 300 seeds pass, and one of them gets there |
| Even counts for a body that needs parts | Sound. The manual says that a rank may have no part, and the test is about a follower. It no longer meets a contributor without one, even by chance. Only read |
| The wait for a new machine under `train` | As strict. The traps, the kills and the comparison are the same. Only read |

## A reading of the outdated programs, two stories and `seats`

It was independent of each of these.

| Change | Verdict |
| --- | --- |
| The umask as hidden data, and the list of programs | As strict. Only read |
| The plain loop of `test_train.py` | As strict. It no longer shows that whole files are equal when a program's generator has plain arguments, and they are not. Only read |
| The export that is read before `join` | As strict for its subject. The old program now gets a replay that it did not need, and no longer has a test. Only read |
| Two stories for surplus pieces | Sound. Each has its planted bug and its control, and they pass. They cover two orders of events, where the search drew many |
| `seats`, by its own set's end | Stricter: it excuses a subset of the ballots that it did. Only read |

## The logger's file

| Test | Why it was wrong | Now |
| --- | --- | --- |
| `test_the_logger_example_makes_one_offline_run_under_the_jobs_id` | It took every digit after a value's start. wandb 0.33.0 follows the value with a byte that reads as `1`, so 8 became 81 | It reads the value's stated length, and wants the same ten values |

## A survivor's rank, and launches of two jobs

| Test | Change |
| --- | --- |
| `Passes.require_none_dropped` | A view with a survivor may now report a lost pass, of the survivor's rank alone. The expected failure at seed 8100209 of `forks` became a story, and the seed joined those that once failed |
| `test_a_host_that_comes_while_the_last_job_runs_is_refused` | Stricter. Its expected failure passes, each difference is tried alone, and the refusal must name the other launch |
| `running` in `test_newcomers.py`, and `test_an_odd_machine_that_returns_first_does_not_change_the_program` | Their odd machines have another script's path or `--seed`, which `launch` now refuses before the checks under test. All machines now give one `--job-name`. No assertion, limit or seed changed |
| `test_a_launch_that_shares_one_coordinators_address_does_not_join_that_job` | The second launch had other arguments too, and was refused for those. It now differs in its coordinators alone |

## A search for tests that fail by chance

The tests were searched for patterns that a random text can match, unseeded draws, asserts on time, sleeps and ports. None of these four was seen to fail. Each was found by reading.

| Test | What chance could do | Change |
| --- | --- | --- |
| `test_a_program_that_wants_only_ids_touches_no_file` | An earlier test's thread ends, and changes the count | No thread may be new |
| `test_open_files_are_bounded_and_given_back` | The collector closes an earlier test's file | No descriptor may be new, by its number and its file |
| Four in `test_as_launched.py` that launch hosts | Their three coordinators took ports that were not reserved, on addresses where other tests' agents listen | They have addresses of their own |
| `test_an_agent_killed_during_a_stop_does_not_resume_the_job` | The job stops before the test has read the agent's pid | Step 10 waits for that. The kills come at the same steps |

Then 312 tests of twelve files with sleeps, and of `tests/open`, ran twelve at a time on three cores, and none failed. In 24 cases each short sleep was cut to 2 ms, as if all else had stalled.
Only `test_an_added_machine_has_the_data_that_its_step_function_reads` failed. It has 27 s to spare, and was left. `test_a_stop_that_meets_a_late_rank_saves_the_step_before_too` passed, so after a stall it may pass with no late rank.

## A reading of the swap's excuse, and of four changes with no row

| Change | Verdict |
| --- | --- |
| The referee's swap, for `departures` | **Looser than its row said.** It went by the agent's step, so it would excuse a follower's earlier pass that no view runs again. It now goes by each worker's own. Seeds 1000 to 1149 pass, and 40 of `followers` |
| The logger's values in `test_manual.py` are read by their length | As strict: the same ten numbers in their order. Only read |
| The outside check lets a pool with keepers replay | Sound. Only the new `--keepers` runs are excused, and they must end with the right data. Only read |
| `running` begins empty in `test_data_path.py`, and seven renewed seeds | No assertion changed. Only read |

## Lost effects are refused

| Test | Change |
| --- | --- |
| `test_an_object_that_comes_to_hold_more_than_data_is_named_at_a_resume` | It pinned a line in the log and no loss. It is now `..._is_lost`, asks for the refusal, and has three cases |
| `test_a_c_librarys_own_memory_survives_a_resume`, and the descriptor in `test_data_that_c_code_holds_is_kept` | They are no longer expected to fail. The first has a twin with no flag, which is |
| `tests/open/test_late_data.py`, and one case of `test_data_in_libraries.py` | Strict xfails that now pass. The first has moved unchanged to `test_first_changes.py`, and a case that is still open takes its place |

## Seals on carried data

| Test | Why it changed | Now |
| --- | --- | --- |
| `test_their_carried_data_enters_my_script_only_with_trust` | The worker refuses, as in a resume, and names the variable where the command named the step | It wants `report` in place of `step 4`. The exit code and the marker are as before |
| `test_a_resume_with_my_script_calls_nothing_of_theirs` | It was an expected failure | It also wants exit 2, twice, and tries a fork, plain `python` and `--trust` |
| `test_loading_imports_nothing_and_makes_only_data` | It alters saved data, which now breaks the seal | It states trust, so the decoder meets the same nodes, with the same assertions |
| `test_a_program_is_its_plain_twin_and_faults_change_no_bit` | Nothing resumed these programs with no seal | The resume of `stopped` has a new home. That of `broken` keeps the old one |

## With findings of wrong states

| Test | What changed, and why |
| --- | --- |
| `test_a_job_goes_on_after_a_flipped_bit`, an expected failure | Deleted. It wanted a resume to get past wrong commits, which would rewrite history, and its fault followed the rank. `tests/faults/test_wrong_states.py` wants the sound bits by the job itself where no commit is wrong, and else by the printed fork |
| `test_a_larger_state_is_checked_less_often` | The same sizes and periods. The period is now a function of the survey's cost |
| `test_one_wrong_slot_is_outvoted_and_never_committed` | The step's six slots pass on two machines, since the review leaves the suspect out. A later step must pass six, on whichever machines |
| The referee of the simulator's `audits` | It allows the halt that asks for a spare, only in a job with no fixed slots and with a commit that was not audited whole |
| The planted bug "no proof is blamed" | The same phrase, in the method that it has moved to |

## Audits of slots

| Test | What happened | Change |
| --- | --- | --- |
| `test_a_machine_with_wrong_gradients_is_noticed`, an expected failure | Its job had no `balance`, so it makes no audit. And its fault went by `job.rank`, which an auditor takes on | Replaced by `tests/audits/test_audited_jobs.py`, whose faults go by the machine. It requires the machine's name, and the sound run's bits |

### A second look at the audit's changes

| Change | Verdict |
| --- | --- |
| The expected failure for a flipped bit | Sound to delete: only a withdrawn commit could meet it. Its program still runs, in the test of the printed fork |
| The expected failure for wrong gradients | **Narrower.** The new tests are stricter where audits are on. But the old program has neither `balance` nor `--audit`, and still exits 0 with a wrong model. That is a limit of the default, and not a mended bug |
| The periods of a state's check | As strict: the same numbers. Only read |
| Six slots on two machines, and the simulator's halt for a spare | Both tests are new with the audit, and follow its design. Only read |
| "No proof is blamed" | The same bug. Only read |
| The check of pools | As it was. Its program gets no audit by default, so of the outside checks only `training.py` has been run with many |

## A reading of the changes from 2589f077 to 7cd7ad21

It was independent of each of these. All were only read.

| Change | Verdict |
| --- | --- |
| `test_a_program_that_skips_its_loop_with_steps_left_exports_no_first_weights` | Stricter: it wants no export at all, even from a `finally` |
| Simulated forks get the checkpoint of step 0 | Sound, since `fork` now writes it. No simulated fork lacks it any more, as one of 0.4.0 does |
| The referee takes a report of a lost pass for the survivor's rank | Sound. It is for that rank alone, though for any of its passes before the survivor's step |
| The sweep's refusal, `running`, the odd machine and the shared address | As strict. A name or an equal command lets each reach the check that it tests |
| The four rows of "Seals on carried data" | As strict. The first no longer checks which step is named |
| `test_an_object_that_comes_to_hold_more_than_data_is_lost` | Stricter: a refusal, where it took a line in the log |
| `test_an_assignment_in_another_file_is_named` | As strict. Its call now goes through a function, with two kinds of import |
| `test_foresight.py` hides the other modules of its process | Sound, since they depended on the order of tests |
| Expected failures that now pass | Their assertions are unchanged, or stricter |

## The program's own wrappers

| Test | Why it changed | Now |
| --- | --- | --- |
| `test_a_call_of_the_programs_own_resumes` | Two of its cases were expected failures, and are mended | They are cases of `test_a_line_behind_the_best_loss_resumes`, with the same assertions, as a script and as a function |

## Data that nothing names

| Test | Why it changed | Now |
| --- | --- | --- |
| The four tests of `test_proofs.py` that take their data from `UNNAMED` | They need data that only a proof finds. A descriptor's offset is now named, so the job replayed, and two of them got exit 0 | The same numbers come from a pipe. No assertion changed |

## A skipped loop

| Test | Why it changed | Now |
| --- | --- | --- |
| `test_a_program_that_skips_its_loop_with_steps_left_exports_no_first_weights` | It was an expected failure, and read an export that is no longer written | It wants exit 2 by name, and no export at all |
| The guard on a file in `test_no_step_left.py`, and `job.first_step` in `test_first_step_in_forks.py` | They were expected failures | They pass |
| `inherit`, in the simulator's `forks.py` | `fork` now copies the checkpoint of step 0 | Simulated forks get it too |

## A reading of the last changes before 0.5.0

It was independent of each of these. All were only read.

| Change | Verdict |
| --- | --- |
| No new thread and no new descriptor, in `test_feed.py` | Stricter about leaks, since one that ends no longer hides one that begins. It would no longer notice a feed that closes someone else's descriptor |
| The gate in `test_an_agent_killed_during_a_stop_does_not_resume_the_job` | As strict. It opens at step 10, and the kills come from step 15 |
| The addresses in `test_as_launched.py` | No assertion changed |
| The referee's swap goes by each worker's step | Sound. It excuses a pass only if the view starts before that worker's own step |
| `test_own_wrappers.py` is deleted | As strict. Its decorator and class method get the same `assert_resumes`, in two kinds of program, behind a best loss where they had a count. New twins with a library's call inside must be refused |
| The pipe in `test_proofs.py` | As strict. It gives the same numbers up to 255, and is again data that only a proof can find |
| The fork after a failed proof | Stricter. The printed command itself must now give the right model, with audits and without |

## The fork after a failed proof

`test_the_fork_after_a_failed_proof_lies_before_a_lasting_fault` was an expected failure, and now passes. It no longer looks for a second, safe step in the message, since the printed command has that one.

## A leaver and a new leader

`test_a_leaver_ends_the_step_that_it_has_begun` was an expected failure when the lead moves, and now passes. It also requires that the view without the leaver gives the notice as its reason.

## The leaver's story, and programs in pytest's process

| Change | Verdict |
| --- | --- |
| `test_a_leaver_ends_the_step_that_it_has_begun` | Stricter, by an independent reading: the same story, and one more assertion |
| Other tests no longer count as the source of a program that runs in pytest's process | No assertion has changed. It has had no second reading |

## A step that was saved twice

`test_promises_hold_under_random_faults[5-brief]` broke its rule `kept` once. One machine had saved step 3000. A later run replayed that step on another machine and saved it under another digest, which released
the first file. A fault then emptied the second machine, and the first deleted its released file. The check had counted that file as a surviving copy, since it went by steps. The ledger and the views show this order of events.

It now takes a checkpoint for destroyed when the last copy of the file that the ledger names is. A first version went by the files' ages. An independent reading found that looser, and proposed this one. Its faults, seeds and limits are unchanged. No committed step was lost, and a fork rebuilds that state.

That change was wrong, and has been undone: the check had found [a real loss](bugs/saving-again-deletes-sound-copies.md).

## A host that comes after the stop

`test_a_stop_that_meets_a_resume_stops_the_new_run` failed once. Two hosts had opened the run and committed its stop before the third heard a leader, so that one waited for the next launch, as the manual says.
The test now excuses a host that prints this. Every other must exit 75, and there must be one. So it would no longer notice a host that had been in the run and printed that wrongly.

## Seven easings, read again

This is an independent reading of the tests and the code at 17b6e1f4. No test was run for it. The rows of E5, E6 and the seeds were updated later, with no second reader.

| Easing | Verdict | What would mend it |
| --- | --- | --- |
| E1. `test_a_stop_that_meets_a_resume_stops_the_new_run` | **Strict again.** The old test was wrong, since the manual lets a late host wait. A host is now excused only if its agent left no log in this launch. A host that has started no longer says that it waits | |
| E2. The rule `kept` | **Strict again.** `check_kept` goes by steps. `check_copies` is new, and fails if a kept step drops below three disks with no fault. [The product was mended](bugs/saving-again-deletes-sound-copies.md) | |
| E3. `test_kills_a_lost_machine_and_a_resize_change_no_bit` | **The old test was wrong, and the new one is as strict.** The manual promises a replay for a lone survivor. The workers' own record decides whether there is one. Then exactly that replay is required, and otherwise none | |
| E4. Notices to a pool with its own coordinators | **Strict for `drain`,** in `test_a_notice_costs_a_pool_with_its_own_coordinators_no_retry`. SIGTERM gives 30 s, so whether it costs a retry depends on the host's speed, and only runs by hand ask that | |
| E4. An audited job's retry of one slot | **Strict again.** The record says whether a call is an audit, and only those are excused | |
| E4. `not lost` after a storm | **Strict again.** A storm on two machines is excused only if the shared folder shows that a new set was formed | |
| E5. The waits for a spare's copy | **The gap is the product's, and is [an open bug](bugs/slow-spare-copies-an-edit.md) with a strict test of its own.** The two tests keep their waits. The manual says that the code is copied at the launch. `Program` copies it only once the template runs, which can be after `status` lists the agent. A spare that copies an edit is turned away | Copy before the agent is first heard, and delete both calls of `await_copies`. Not tried: the copy needs the program's `sys.path`, so the agent would wait for its template, which can hang on a mount. With a limit on that wait, the gap stays |
| E6. `test_a_body_that_fails_without_a_part_makes_the_job_wait_instead` | **Strict again.** The old test was wrong for its subject, a follower, but had met [a bug](bugs/contributor-without-a-part-fails-job.md). That is mended, and has a test of its own | |
| E7. `test_a_stop_that_meets_a_late_rank_saves_the_step_before_too` | **Strict again.** Files hold the ranks until the leader has the stop, and the late one until the others cover for it. The stop is now a request, since a signal has no answer | |
| E7. `test_a_seed_that_once_failed` | **Covered, but for one seed.** The seeds stay, as further runs. [Other tests](#the-seeds-that-once-failed) hold their bugs | |
| E7. Forks with no checkpoint of step 0 | **Strict again.** A third of the simulated forks lack it | |

## The seeds that once failed

A change to the messages makes a seed another run. So each one's fix was taken out of today's code, to see which test fails. The four stories are new, in `tests/simulation/test_former_seeds.py`, and CI runs each with its bug and without.

| Seed | Bug | The test that fails |
| --- | --- | --- |
| `job` 32107625 | A follower takes a replayed pass for new | `test_a_follower_in_a_replay_knows_which_passes_have_run_before` |
| `links` 2081 | A coordinator that is behind deposes a sound leader | `test_the_next_after_the_leader_goes_first` |
| `keepers` 1600 and 1603 | A moved worker lacks its rank's data | `test_a_worker_that_was_just_restored_does_not_become_rank_0_without_its_rows` |
| `forks` 8100209 | A survivor drops a lost rank's pass in silence | `test_a_survivor_that_takes_a_lost_rank_drops_no_pass_in_silence` |
| `pairs` 249 | A stop closes a step of a survivor's replay | The story `stop_in_a_survivors_replay` |
| `job` 2428 | A replay that is cut short reports no lost pass | The story `cut_a_survivors_replay_short`, by a stop where the seed had a shrink |
| `keepers` 3 | A survivor is asked for an earlier state | The story `ask_a_survivor_for_an_earlier_state`, which makes the request itself |
| `alone` 41100095 | A stall is diagnosed after the finish | The story `report_a_stall_after_the_finish`, which makes the reports itself |
| `job` 17571359 | A late spare resumes a stopped job | Not tried, since the fix is that no heartbeat opens a run. Five tests have `spare` and `does_not_resume` in their names |
| `departures` 2308 | A leaver waits 64 steps for a digest | **None was shown.** Its fix went in 937332d4, with the wait that it served. A leaver now waits for copies |
