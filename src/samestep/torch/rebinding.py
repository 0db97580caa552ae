"""A loss function may try other weights, and then put them back by `weight.data = backup`.

That moves a weight only on the ranks that had a slot, and their states must not differ for it.
"""

from collections.abc import Iterable, Iterator
from contextlib import contextmanager

from torch import Tensor

from samestep.state.aliasing import Aliasing
from samestep.state.tree import is_array
from samestep.torch.shared import aliases


@contextmanager
def homes_kept(tensors: Iterable[Tensor], memory: Aliasing) -> Iterator[None]:
    """A tensor that the block moves takes its home along, unless anything still looks at that."""
    before = [(each, each.data) for each in tensors if is_array(each)]
    try:
        yield
    finally:
        for each, old in before:
            if each.data_ptr() != old.data_ptr() and aliases.is_alone(old):
                memory.moved(old.data_ptr(), each)
