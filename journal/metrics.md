# Metrics

A script that was ported from DDP lost two things that it used to log: the gradient's norm, which
`train` computed and dropped, and sums such as the loss by source, which it used to all-reduce.

## How the norm reaches the ledger

The ledger already kept a step's scalar results, so the first plan was to make the norm one of them.
That fails twice. Every result is part of the step's digest, so released runs would not replay, and
`train` and `backward` would no longer give the same digests. And the norm is known only once the
whole gradient has arrived, so it would add a round of the network before every vote.

The norm is made in the loop's pass, after its step's commit. So it rides on the *next* vote and the
next commit, outside any digest. That costs no message and no write. It also turned out to be the
general mechanism: `step.metrics` is a dict that any loop may fill, with a learning rate or an
evaluation's result. A run's last pass has no commit after it, so checkpoints carry metrics too.

The price is that `status` shows them one step late, and that what a single rank adds dies with it.
Ranks may differ, as in their memory use. Votes merge in any order and may be repeated, which rules
out a mean, so the largest value is kept.

## Further sums

These must reach the loop, so they are real reductions. The natural program returns a name for each
source that its slot happens to hold, so slots differ in their names, and an empty slot has none.

| Option | Why not |
| --- | --- |
| Require the same names in every slot, as `map_reduce` does | The natural program would stop at the first slot that lacks a source |
| Remember the names, and agree again only when one is new | A restored worker has not seen them, so its keys and the digest would differ |
| Hash names into a fixed vector | Twenty names in 1,024 places collide in one job of six |
| **Agree on a length, and gather each slot's names and values** | Chosen |

A program without sums must contribute exactly what it did before. So the word that there are sums
travels in spare bits of a count that is sent anyway. The two rounds begin before the gradients are
waited for. Every worker decodes every slot's bytes, which is the part that grows with the job.

With ten names that takes 0.02 ms for 8 slots, 1.0 ms for 512 and 8.8 ms for 4,096, on one core.

## Scripts that were never ported

With real libraries, on two workers: Lightning 2.6 trained a separate model in each worker to the
end, and only then did the job say that `join` was never called. Trainer 5.27 and Accelerate 1.16
saw `LOCAL_RANK`, and crashed three times over `MASTER_ADDR`.

Refusing an import of those libraries would stop correct programs, since a ported script keeps its
`LightningModule`, and `transformers` imports Accelerate. Patching their `fit` and `train` would
need a list that follows their releases. What they share is an optimizer's step in a program whose
code has never named samestep, and torch has a public hook for that. It is removed as soon as such
code is loaded, so a ported program never has it.
