# Leads on shards, records and the Trainer

Each was seen once or only read in 0.5.0, or in the fixes after it. "Read" means that the verdict rests on the source alone.

## Models and shards

| Lead | Verdict | Evidence |
| --- | --- | --- |
| Regrouping parameters before a thaw splits old and new holders | Mended. An old holder built the state of the first group, and exited 2 | [regrouped-thaw-refused](bugs/regrouped-thaw-refused.md) |
| An optimizer is replaced inside a wrapper | Harmless | `ReplacesAHeldOptimizer` and `ReplacesAWrappedOptimizer` end with plain PyTorch's bits |
| `train` keeps its first model | Mended | `ReplacesItsModel` |
| `Weights.digests` reads memory that the model has left | Mended. `Parameters` looks each one up at every use | Read, and `RebindsInTheLoss` |
| Step hooks run after the sharded update | Harmless. An optimizer with hooks is refused by name, in any step | Read |
| `prepare=` drops layouts and sharing | It does: each array arrives as a contiguous copy, with the same values, whenever it was prepared. The manual now says so. To keep strides would break a `view` in programs that run now | `test_each_array_arrives_as_a_plain_copy_of_its_own_whether_foreseen_or_not` |
| A copy for a new worker is made while the step function has shifted the state | Real, for a program that breaks the second rule. In eight runs with a kill, six exited 4 and named the key, and two ended rightly. The test's program exited 4 at a replay, and then resumed rightly. Where the sums depended on the shift, no wrong step was committed. Where they did not, the new worker ran up to four passes with the shifted state. Not mended | `test_a_copy_of_a_shifted_state_spoils_no_committed_step` |
| One bad copy of a piece among three gets its weights committed | Real if it is the owner's, but not silent: the job names the machine and the step, exits 4, and prints the fork. With either other copy, it ends with the right digest | One run for each copy, with an update that spoils its state on one machine |
| A pool with `copies=1` repeated one view 44 times | Not reproduced | 32 seeds of the simulator's `churn` with one copy all finished, in at most 16 views |
| Later stages of `slots` are not in the check of memory | It changes no value. A worker that is killed in that stage is followed by one that measures it, and refuses by name | Read |
| Two programs differ from plain autograd | No bug | [two-programs-differ-from-autograd](bugs/two-programs-differ-from-autograd.md) |

## Records

All three are mended, with tests in `tests/data` or, for the mixture, `test_a_mixture_of_a_corpus_and_its_successor`.

- A series from 1 that lacks its last file names both numbers that may be missing.
- `index --mix` remarks on a manifest and its regrown successor. A job's own log still does not.
- A wrong width is refused beside -100, and with a vocabulary of 501,000.

## Trainer

| Lead | Verdict | Evidence |
| --- | --- | --- |
| A step with no labelled token | Mended | The way `unlabelled` |
| `self.log` on one rank | Mended, where the rank guards only that | [trainer-one-ranks-log-in-compute-loss](bugs/trainer-one-ranks-log-in-compute-loss.md) |
| `dataloader_num_workers=0` gives a random collator other draws than 1 or 2 | Harmless. Each setting is reproducible, and the manual says that they differ | Read |
| `hooks.listener` sees only classes, and the need for gradients is settled once | Mended. It asks the instance, and a late listener is refused by name | Read |
| The loop keeps the first scheduler | Mended. A new one is refused by name | Read |
| The slots keep the first data set, collator and `compute_loss` | Harmless. The stock loader keeps the first two as well, and the third is looked up for each batch | Read |
| `local_process_index` goes stale | Harmless. No resize changes a worker's place on its machine | Read |
| `keep_best` omits a PEFT weight that is frozen then | Mended for adapters, which it keeps even if frozen. The stock Trainer restores no base weight either | Read |

## The table of programs

`tests/pytorch/test_plain_twins.py` requires plain PyTorch's bits under `backward`, `train` and `shard=True`. The last two are stopped, resumed on more workers, and killed there.
`tests/jax_programs/test_jax_jobs.py` requires a plain loop's bits of two JAX programs, through a kill, a stop and a shrink.
