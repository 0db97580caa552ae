"""What DistributedDataParallel does, as one loop over committed steps.

After each step every rank holds the gradient of the mean loss over the whole global batch, and
the buffers that slot 0 left. Each slot starts from the same model and sends its own gradient,
so neither depends on which rank ran which slot.
"""

# Every optimizer imports this, which takes over a second. Here, a script that opens with
# `samestep.torch` has it loaded once on each machine, and no replacement waits for it.
import torch._dynamo  # noqa: F401

from samestep.torch.body import LossFunction
from samestep.torch.loop import backward, train
from samestep.torch.reductions import reduce, reduced
from samestep.torch.sharded.loading import load_optimizer

__all__ = ["LossFunction", "backward", "load_optimizer", "reduce", "reduced", "train"]
