# A Trainer's ranks share an evaluation's forward passes

**The problem.** Every rank ran the whole stock loop, so an evaluation took 3.6 times DDP's time on 4 workers. That was [chosen](trainer-rule.md), since sharing in 0.5.0 ran a program's hooks on some ranks only.
The metrics are in the job's state, so they must also keep their bits.

| Option | Outcome |
| --- | --- |
| Each rank runs the loop over its share, as under DDP | Not built. The loss would be summed in another order, and hooks would see only some batches |
| Decide from the classes of the model and the trainer that no hook is the program's | Not built. It misses a patched function, and a library's layer that draws or keeps something |
| Every rank runs the whole loop, and `prediction_step` is answered from results that ranks share | Chosen. The collator, `preprocess_logits_for_metrics` and `compute_metrics` run as they did |

**How.** `transformers/shared_batches.py` stands in for the loader.

1. Each rank computes the first batch itself, under `sys.settrace`. It goes on alone if the program's code ran, a generator moved, or a layer's attributes or buffers changed.
2. The next batches are collated ahead, up to 64 MiB, unless that draws. One named `job.evaluate` deals them out, so a lost worker's are taken over, and a replay finds them stored. Its name has a digest of the batches and of the first results.
3. Each part fills its own rows of a table of bytes. So the sum holds every batch's loss, logits, labels and TRL's counts exactly.
4. A later batch may still change the model, as a long one does a dynamic rotary embedding. It is undone, and each rank computes all from there on.
5. Each rank computes the last batch too. Accelerate trims what is gathered once its loader has given that one.

**Measured.** A Llama of 4 layers on 4 workers and 4 cores of a busy host, with 50 batches. Each run has two evaluations, and samestep's and DDP's runs alternated.

| | Seconds |
| --- | --- |
| Release 0.6.0, one run | 5.2, 4.7 |
| Now | 1.5, 1.3; 1.5, 1.5; 1.5, 1.4 |
| DDP | 1.4, 1.4; 2.1, 2.3; 2.5, 2.2 |

DDP's steps were also slower in its last two runs, so its first is the fair one. The worst against that is 1.1 times.

**Left.**

- A model, a loss or a hook of the program's own is never shared, though most are pure. Nor is a language model's `compute_metrics`, whose logits would pass through the ledger, nor generation, nor a call after training.
- The first batch vouches that the others run none of the program's code. A library that calls it only for some batches would have it run on one rank.
- If the collator and the forward pass both first draw in later batches, one batch's draws may come in another order than on one worker.

**Tests.** `tests/trainer/test_shared_evaluation.py`.
