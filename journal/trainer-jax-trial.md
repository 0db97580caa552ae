# A trial of the Trainer and of JAX, from the manual alone

Six scripts were written from `docs/trainer.md` and `docs/jax.md`, before their source was read. Five ran at the first attempt, and Equinox was refused.
Each result below is one run, compared with one unbroken worker's digest and final weights. The jobs had one coordinator.

| Script | What kept its bits |
| --- | --- |
| `SFTTrainer`, LoRA on distilgpt2 | A kill of rank 0 of three, a stop after 71 s, and a resume on one |
| `Seq2SeqTrainer`, with `predict_with_generate` and Adafactor | A kill of rank 0 of two, and a resume on one |
| A BERT classifier, with its own loss, `compute_metrics`, and callbacks that unfreeze, anneal, average and evaluate | Kills of ranks 0 and 1, a resume, `shard` with `balance` through a kill, a live shrink and growth, `replay`, `fork`, plain `python`. An evaluation of 70 s on one worker passed with `--deadline 2` |
| linen, with BatchNorm, dropout, a schedule, donation and an average | Two kills, five workers for four slots, other first weights on each rank, `check`, `replay`, `fork`, `load_state` |
| nnx, with the same | A kill, a resume, `cached_partial`, and a pool through SIGTERM and a stop after 97 s |
| Equinox, once mended | A kill among five workers, and a resume on one |

## What broke

| Finding | Kind | File in `bugs/` |
| --- | --- | --- |
| A callback's plain attributes were lost with a worker. A library's callback, and an `ExportableState` that no variable held, lost them at a resume too | Wrong model, exit 0 | `callback-attributes-lost` |
| A callback copied a rank's own first weights | Wrong, exit 0 | `callback-copies-other-weights` |
| `evaluate` scored the trained model after `trainer.model` was replaced | Wrong score | `replaced-model-not-evaluated` |
| With `dataloader_num_workers`, a callback's change to the data set had no effect | Wrong model, exit 0 | `preparers-keep-old-data-set` |
| An nnx average outside `state` began afresh | Wrong model, exit 0 | `nnx-object-outside-state` |
| Equinox's modules were refused for the functions among their leaves | False stop | `function-in-jax-tree-refused` |
| The first weights and moments of a JAX state were never freed | Leak | `first-jax-arrays-kept` |
| `trainer._gen_kwargs`, `gather_function`, `control` and nnx's `_pytree__state` were named as the program's data. A tree given to `evaluate` was called "a dict whose dtype is object" | Unclear | |

The manual did not say how to train a BatchNorm in JAX, how to train longer, that `evaluate` takes no trees, what `load_state` gives for nnx,
or that a new process's `log_history` lacks what callbacks logged (15 entries for 17). It does now.

## Callbacks' attributes

A plain loop's pass is checked by the comparison of states. A callback may act only at the end, as an average does, and then nothing compares it. Only the last option was built.

| Option | |
| --- | --- |
| Put every attribute in `state` | Ranks rightly differ in timers and files, so it would stop sound jobs |
| Refuse a callback that changes an attribute | Most real ones do |
| Keep the warning | It was in the log of the run that saved a wrong model |
| **Put the callbacks' code in the step function's closure** | The existing rule then sends the job back to a checkpoint, where each rank has its own data. A job with such a callback pays a replay for each new worker. `state_dict` or `samestep_scratch` avoids that |

`on_train_begin` cannot move behind `join`, since it may freeze layers. Firing it twice would repeat its side effects. So a copy of other weights is refused.

## Wrong guesses

- I expected deadlines to end an evaluation that falls back to one worker. It is `unhurried`.
- I expected variables that name a JAX tree, and `cached_partial`, to keep first values. Both followed the restore.
- Raising `num_train_epochs` exits 4, rightly, since it changes past rates. A fork before the last step goes on with the new schedule.

## The tests' cost

`tests/trainer` starts about 55 workers, and each spends 6 to 8 s on imports, of which samestep's are 0.13 s. Fewer starts would drop a kill, a size or a comparison with the stock Trainer, so none was dropped.
