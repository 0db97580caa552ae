# All that a trainer has is saved, read afresh, or refused by name

The mixin of 0.5.0 listed what it refused, and passed over the rest. Independent tests found 29 bugs in it and in the recipes. Each has a file in [bugs](bugs/).

## Decisions

| What a trainer has | What becomes of it | Where |
| --- | --- | --- |
| Methods that the stock loop calls | The mixin's loop calls them, or refuses an override, also on the instance. A test reads the stock loop's source, and fails on a method, an event or a flag with no verdict | `hooks.py` |
| The loader | Its data set and collator are used, and any other sampler is refused | `hooks.py` |
| The optimizer, the scheduler and the model | They are in the job's state. A new object is refused in that pass | `hooks.py` |
| `args`, `TrainerState`, the list of callbacks, and the libraries' plain objects under the model and the data | They are mirrored after each pass, as carried data. A job that changes none of them carries nothing | `belongings.py` |
| `log_history` | The state has the losses and the scheduled evaluations. With any other entry, each rank carries its list | `history.py` |
| An evaluation | It is the stock loop, on each rank that calls | `evaluation.py` |
| `checkpoint-N` | A replay replaces and deletes none | `exports.py` |

The stock training loop is not driven, since its counters and its iterator are local variables, which no restore reaches.
The mirrors are not in the job's state, because that state must keep the digest that it had in 0.5.0, and because ranks may differ in them.
Only transformers 5.27 is allowed, since no other release has been run.

## Costs

- Every rank evaluates all batches, unless [their forward passes can be shared](shared-trainer-evaluation.md).
- A program whose callbacks or `compute_metrics` can reach the data or the tokenizer has no preparers.
- Once a mirror has changed, the loss of a [keeper](donors.md) sends the job back to a checkpoint. That includes every `Seq2SeqTrainer` that generates.

## Not done

- With `balance=True`, the saves of steps that go by while rank 0 restarts are left out.
- Tokens that a callback adds to a tokenizer are not mirrored.
- [What one rank logs in `compute_loss`](bugs/trainer-one-ranks-log-in-compute-loss.md) depends on the workers.
- A random collator draws other numbers with `dataloader_num_workers=0` than with more. Making them alike would change the bits of every such job of 0.5.0.
