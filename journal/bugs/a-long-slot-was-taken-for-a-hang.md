# A long slot was taken for a hang

**How it showed.** An independent test gave one slot of a sharded job with `balance` 15 s, where the others took 0.1 s, as a new shape under `torch.compile` or a slow read would.
No fault was made, and `--deadline` was 60 s. Rank 0 was killed after 10 s, and another rank computed the same slow slot from its start. The job exited 0 with the right bits,
but rank 0 never ran that step's pass, so its line in the program's log was missing. The job's log had a stack and no reason. 0.6.0 waited, and ran every pass.

**Cause.** The rule for [hung workers](../sharded-losses.md#a-hung-worker) went by silence alone. It was meant to cost only time when it guessed wrong, but a new worker misses passes.

| Option | |
| --- | --- |
| Take the rule back | A worker that really hangs costs three deadlines again |
| Wait one `--deadline` | The step is retried at that very moment, and a compile may take longer |
| Ask whether the worker is at work, as the deadlines do | Chosen. It spares a compile and a read that moves, but not a read that waits |
| Spare rank 0's machine | Chosen too, since that is where programs log, evaluate and export |

**Fix.** In a sharded job an agent measures its busy workers' effort from half a time-out of silence on, and reports `idle_s`. The rule goes by that, spares rank 0's machine, and logs its reason.

**What it costs.** A worker that hangs in a spin, and any hang on rank 0's machine, have their deadlines, as in 0.6.0. Another rank that waits idly for over a time-out is still replaced, and misses its passes meanwhile.

**Tests.** `test_a_long_slot_costs_no_pass_of_rank_0_and_no_worker_that_works`, whose two cases failed before, and `tests/interface/test_long_slots.py` on real processes.
