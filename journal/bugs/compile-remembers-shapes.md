# With `torch.compile`, the model depended on the number of workers

**Found by** an independent test of the PyTorch connector.

**How it showed.** A compiled mean over sequences of several lengths gave other digests on one
worker and on two, with exit 0.

**Cause.** torch compiles a kernel for the first shape that a process meets, and a general one after
the second. After eight versions it stops compiling. Each adds in its own order.

**Fix.** `worker/compilers.py` has torch compile every shape by itself, with no limit.

**Test.** `tests/pytorch/test_compiled.py`, which fails on d97963f. The program that first showed
the bug now gives one digest with torch's own compiler too.

**Cost.** A program with many shapes compiles once for each, and one that passes a new integer at
every step compiles at every step. It should pad to a few lengths, and pass such numbers as tensors.

**Other ways.** Making every kernel general from the start was not tried: torch tunes it by the
sizes that it first saw, so history would remain. A program that asks for `dynamic=True` is still
open to that.
