# The order of a sum

## Problem

Float addition is not associative, and a step must give the same bits after a retry, on other
machines and, with `slots` fixed, at another world size. So the order can depend only on the slot
numbers. It must also let a machine add its own slots before it sends anything: otherwise eight
workers put eight vectors on the wire instead of one.

## Options

`python journal/experiments/sum_orders.py` gives these figures. The error is the root mean square
over 65,536 sums of 512 float32 values drawn from N(0.5, 1), in units of the last place. 0.29 is
what one correct rounding gives.

| Order | Error | What goes against it |
| --- | --- | --- |
| Left to right | 3.98 | Only the first machine can add early. The rest send every slot, or wait in a chain |
| **Neighbours in pairs, odd one carried** | 0.49 | 6 or 7 workers a machine send 2 or 3 vectors |
| Split the list in halves | 0.49 | Subtrees move whenever the slot count changes |
| Any order, in float64 | 0.29 | Twice the bytes, and not reproducible |
| Any order, in 64-bit fixed point | 0.29 | Twice the bytes, after a first reduction to agree on each element's scale |

Float64 is tempting, because its result nearly always rounds to the same float32. But with slots
whose sizes span eight decades, 61% of the float64 sums depended on the order. When the terms
nearly cancelled, as gradients do near a minimum, 21% still did after rounding. One such element
is enough to stop a job whose retries are compared.

The two trees differ in how many vectors a machine must send (mean, and most):

| Machines x workers | Neighbours | Halves |
| --- | --- | --- |
| 64 x 8 | 1 | 1 |
| 63 x 8 | 1 | 3.13, 4 |
| 50 x 8 | 1 | 3.16, 5 |
| 50 x 4 | 1 | 2.32, 3 |
| 64 x 6 | 2 | 1 |
| 64 x 7 | 3 | 1 |

Halving suits any number of workers on a power of two of machines. Pairing suits a power of two
of workers on any number of machines. The number of machines is the one that changes in a run:
losing one of 64 would triple the halving tree's traffic. So neighbours are paired, and the price
is paid on machines with 6 or 7 workers.

Pairing has a second use. Whether two subtrees are siblings is known as soon as both exist, so a
worker can fold many slots as they come and keep only a logarithm of them.

## The details that decide bits

| Choice | Reason |
| --- | --- |
| No accumulator that starts at zero | 0 + -0 is +0, so a sum of negative zeros would lose its sign |
| float16 and bfloat16 are added in float32 and rounded once | 2048 + 1 + 1 is 2048 if each level rounds to float16, and 2050 this way |
| A mean divides, once | 5 / 3 and 5 x (1 / 3) differ in float32's last place |
| Every NaN written is the canonical one | Which payload survives depends on operand order, which a compiler may swap, and inf - inf has a different sign on x86 and ARM |
| In min and max, NaN wins and -0 < +0 | x86's own instructions return the second operand in both cases |
| Integers wrap at 64 bits | Wrapping is associative, so overflow cannot depend on placement |

Partial results get canonical NaNs too, although only final ones need them. It costs one compare
on data that is already in cache, and makes the checksum of every frame the same on every CPU.

`tests/core/test_tree.py` rebuilds the tree from every placement of up to 34 leaves on three
machines. `tests/core/test_arithmetic.py` compares every dtype and op with a serial NumPy
reference, bit for bit.
