# Two programs differed from plain autograd (no bug)

**Found by** [the trial of ordinary programs](../ordinary-programs.md): a BERT with Adafactor by 1e-4, and experts under bfloat16 autocast by 5e-4.

Those two were not kept, so [`rounding_twins.py`](../experiments/rounding_twins.py) has two of the same kinds, with 20 steps of four slots of three records.
samestep weights a slot's *gradient* by its count. The stand-in weights its *loss*, before the backward pass, which rounds otherwise.

| The largest difference from a plain loop that weights the gradients | samestep | A plain loop that weights the losses |
| --- | --- | --- |
| BERT, with the Adafactor of transformers | 0 | 9.4e-5, in a key's bias |
| The same with the keys' biases frozen | Not run | 3.6e-7 |
| Experts under bfloat16 autocast | 0 | 1.8e-2 |

So samestep has autograd's very bits, and two plain loops differ by as much as was seen. A key's bias has a true gradient of zero, and Adafactor scales
its rounding noise up. With torch's own Adafactor, the two loops differed by 1.2e-7.
