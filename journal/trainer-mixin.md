# Hugging Face's Trainer, as a mixin

## The problem

A user's trial found that even making `TrainingArguments` exited 2, and that the manual's port dropped `trainer.train()`, and with it
callbacks, loggers, early stopping and the best model. The trial's prototype kept its digest, but counted one rank's tokens, opened
a new TensorBoard run at each restart, evaluated everything on every rank, and could not resume a job of over a minute.

## Decisions

Only the options that have numbers were built. The others were rejected by reasoning.

| Question | Chosen | Rejected |
| --- | --- | --- |
| Accelerate sees `LOCAL_RANK` and starts torch.distributed | Hide the variables only inside `PartialState.__init__`, then set its `process_index`. `should_save` and `is_world_process_zero` follow with no override | Removing the variables for good: scripts read them, and every rank would save. The recipe for bare Accelerate does that, since its user owns the loop |
| The stock loop keeps counters on the trainer | Keep them on an object in `state`, and leave the trainer's own attributes unchanged | Marking the trainer `samestep_scratch`: it hides a subclass's data from the search, which a resume would then lose silently |
| TRL counts inside `compute_loss` | Swap its lists for empty ones around each slot, and return them as the slot's sums. A user's `self.log` there goes the same way | Counting on each rank: a retry counts twice |
| `on_step_begin` may change the state, and a step function may not | Fire it at the end of the pass before, and the first before `join` | Firing it in the step function |
| `on_pre_optimizer_step` wants gradients | Use `backward` if a callback has that method | Always `backward`: no shared update and no sharding |
| Loggers lose rank 0's last pass, and repeat a replay | Put each log in `step.metrics`, and feed them from `job.on_metrics` | Skipping when `step.replayed`: it leaves a gap at a kill |
| `log_history` has timings, and a subclass may add more | The state keeps what the loop computed, before `log` sees it, as one array of JSON lines | The list itself: ranks would differ, and it would be walked at each step |
| The best model | A copy in the state, of the adapter alone for PEFT. It costs one more set of weights on each worker | A folder, which a kill of rank 0 loses and other machines may not see. `job.checkpoint("best")`, which a worker cannot read back without the run's folder |
| `compute_metrics` needs all predictions, and `job.evaluate` only adds 256 KiB | Each part writes into its own stretch of a zero vector. A first batch gives the size. If they do not fit, one worker does all, and the rest get its metrics | Many calls of 256 KiB: the ledger would keep every prediction for ever |
| `gradient_accumulation_steps` beside `slots` | Refused unless it is 1 or `slots` | Ignoring it: a batch four times too small, with no word |
| Lightning | A recipe on its public methods | Replacing the private `fit_loop.run`, which left metrics on one rank's data |

## Speed

`benchmarks/trainer_vs_ddp.py --workers 8 --steps 35`, on an otherwise idle 32-core EPYC, alternately. Both logged the same loss to six digits.

| ms a step | Stock, DDP on Gloo | samestep |
| --- | --- | --- |
| LoRA | 626, 615, 600 | 678, 667, 638 |
| All weights | 1,070, 953, 912 | 902, 886, 803 |

LoRA is 8% slower. That was not profiled. A guess is the checks that walk the frozen weights, and the further rounds for the tallies.

## What went wrong on the way

- The first draft set `_initial_num_input_tokens_seen` on the trainer in its first pass. The fault test found it named as carried data. It is now a property.
- With `skip_memory_metrics=False` the end crashed, since the memory tracker goes by the name of the function that calls it.
- A packed run's gradient norm differed from the stock one by 8e-4. `SFTConfig` turns bf16 on by default. In float32 they agree to 1e-4.
- With accumulation, the stock Trainer logged 4.6 for a three-way Llama classifier whose evaluation loss was 1.27: it sums four means. The mixin does not copy that.
- I expected that raising `max_steps` would extend a finished job with a constant rate. It exits 4, since the last step's evaluation is in the state's history.

## Not done

Sharing an evaluation with large predictions needs a gather that bypasses the ledger. Only transformers 5.27 has been run. The fields of
`Seq2SeqTrainingArguments` have verdicts, but no test runs `Seq2SeqTrainer`.
