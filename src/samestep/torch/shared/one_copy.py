"""The machine's one copy of the weights and the optimizer's state, as one worker sees it.

An entry is a parameter with its optimizer's state. A worker is *attached* to an entry while its
tensors show the machine's copy, and the program has not written to them. Otherwise they are wholly
the worker's own, and nothing that another worker does can reach them.
"""

import ctypes
import math
import mmap
from contextlib import suppress

import torch
from torch import Tensor

from samestep.state.digest import array_digest
from samestep.state.state import State
from samestep.state.tensors import ALIGNMENT, forget_idle_blocks, memory_at
from samestep.torch.shared.aliases import Aliases
from samestep.torch.shared.entries import WEIGHT, Entry, Form
from samestep.worker.machine_memory import MachineMemory


class SharedPlace:
    """Where one entry lies. It has whole pages to itself, since writes are detected by page."""

    def __init__(self, form: Form, start: int) -> None:
        self.form, self.count = form, math.prod(form.shape)
        self.offsets: dict[str, int] = {}
        end = start + form.misalignment
        for key in (WEIGHT, *form.keys):
            self.offsets[key] = end
            end += self.count * form.dtype.itemsize
            end += -end % ALIGNMENT
        self.span = range(start, end + -end % mmap.PAGESIZE)

    def flat(self, memory: object, key: str) -> Tensor:
        # It has a storage of its own, so `torch.save` writes no more than this tensor.
        dtype, offset = self.form.dtype, self.offsets[key]
        return torch.frombuffer(memory, dtype=dtype, count=self.count, offset=offset)

    def shaped(self, memory: object, key: str) -> Tensor:
        view = self.flat(memory, key).as_strided(self.form.shape, self.form.strides)
        return view.data  # A view would keep the flat tensor alive, which would count as an alias.


def lay_out(forms: list[Form]) -> list[SharedPlace]:
    places: list[SharedPlace] = []
    for form in forms:
        places.append(SharedPlace(form, places[-1].span.stop if places else 0))
    return places


class OneCopy:
    def __init__(self, places: list[SharedPlace], memory: MachineMemory) -> None:
        self.memory = memory
        self.shared = [{key: x.flat(memory.shared, key) for key in x.offsets} for x in places]
        """By entry and key, flat tensors whose writes reach every attached worker."""
        self.attached: dict[int, dict[str, int]] = {}
        """For each entry that this worker is attached to, the addresses of its tensors."""
        self._places = places

    def detach_changed(self, entries: list[Entry]) -> list[int]:
        """Detaches from each entry that the program has written to or replaced, and lists them."""
        written = self.memory.written([self._places[index].span for index in self.attached])
        changed = [
            index
            for (index, addresses), was_written in zip(self.attached.items(), written, strict=True)
            if was_written or _addresses(entries[index]) != addresses
        ]
        for index in changed:
            self.memory.keep(self._places[index].span)
            del self.attached[index]
        return changed

    def keep_attached(self) -> None:
        """Copies the attached entries into private pages. `detach_changed` then detaches them."""
        for index in self.attached:
            self.memory.keep(self._places[index].span)

    def fill(self, index: int, entry: Entry) -> None:
        """Writes this worker's values to the machine's copy. No worker may be attached to it."""
        for key, tensor in entry.tensors.items():
            self._places[index].shaped(self.memory.shared, key).copy_(tensor.detach())

    def attach(self, entries: dict[int, Entry], state: State) -> None:
        """Attaches to each entry that can be moved, and that has the bits of the machine's copy."""
        tensors = [each for entry in entries.values() for each in entry.tensors.values()]
        aliases = Aliases(with_arrays=not all(x.untyped_storage().resizable() for x in tensors))
        for index, entry in entries.items():
            if self._can_move(index, entry, aliases) and self._is_equal(index, entry):
                self.memory.follow(self._places[index].span)
                for key, tensor in entry.tensors.items():
                    if (address := tensor.data_ptr()) != self._address(index, key):
                        tensor.data = self._places[index].shaped(self.memory.private, key)
                        state.moved(address, tensor)
                self.attached[index] = _addresses(entry)
        _return_freed_memory()

    def new_state(self, index: int, key: str) -> Tensor:
        """A tensor for the state that an attached entry's first update has made."""
        self.attached[index][key] = self._address(index, key)
        return self._places[index].shaped(self.memory.private, key)

    def _address(self, index: int, key: str) -> int:
        return self.memory.address + self._places[index].offsets[key]

    def _can_move(self, index: int, entry: Entry, aliases: Aliases) -> bool:
        """Whether nothing else refers to the memory that the tensors would leave or overwrite."""
        place, tensors = self._places[index], entry.tensors
        for key in place.offsets:
            tensor, target = tensors.get(key), self._address(index, key)
            if tensor is not None and tensor.data_ptr() == target:
                continue
            if aliases.reach(target, target + place.count * place.form.dtype.itemsize):
                return False
            if tensor is not None and aliases.has_alias(tensor):
                return False
        return True

    def _is_equal(self, index: int, entry: Entry) -> bool:
        shared = self.shared[index]
        return all(_digest(own) == _digest(shared[key]) for key, own in entry.tensors.items())


def _addresses(entry: Entry) -> dict[str, int]:
    return {key: tensor.data_ptr() for key, tensor in entry.tensors.items()}


def _digest(dense: Tensor) -> int:
    return array_digest(memory_at(dense.data_ptr(), dense.nbytes, dense))


def _return_freed_memory() -> None:
    forget_idle_blocks()
    with suppress(AttributeError):  # Only glibc keeps freed memory, and only it has this function.
        ctypes.CDLL(None).malloc_trim(0)
