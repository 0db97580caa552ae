"""The machine's one copy of the weights and the optimizer's state, as one worker sees it.

Each tensor has a *cell* in that copy. The workers update a cell together only if each one's tensor
has the cell's bits beforehand, and each sees to it that its tensor has them afterwards. That alone
makes the result right, wherever the tensor lies.

A weight is compared with its cell, and the cell is copied back. It never moves, since the program
may know its address. Both steps are saved for a tensor of the optimizer's while it *follows* the
cell: it lies in a private mapping of it, and Linux says that no page there has been copied. Any
write, lock or fork ends that, and changes no value.
"""

import ctypes
import math
import mmap
from collections.abc import Iterator

import torch
from torch import Tensor

from samestep.state.state import State
from samestep.system.linux import trim_heap
from samestep.torch.shared import aliases
from samestep.torch.shared.entries import WEIGHT, Entry, Form
from samestep.worker.machine_memory import MachineMemory

_libc = ctypes.CDLL(None)
_libc.memcmp.argtypes = [ctypes.c_void_p, ctypes.c_void_p, ctypes.c_size_t]


class Cell:
    """One tensor's place. It has whole pages to itself, since Linux copies by the page."""

    def __init__(self, memory: MachineMemory, form: Form, start: int) -> None:
        self._memory, self._form = memory, form
        self.span = range(start, start + _length(form))
        self.address = memory.address + start
        """Where a tensor lies that has been moved here."""
        self.shared = self._flat(memory.shared)
        """The machine's values. A write to this reaches every tensor that follows the cell."""
        self.is_followed = False

    def equals(self, tensor: Tensor) -> bool:
        return not _libc.memcmp(tensor.data_ptr(), self.shared.data_ptr(), self.shared.nbytes)

    def fill(self, tensor: Tensor) -> None:
        ctypes.memmove(self.shared.data_ptr(), tensor.data_ptr(), self.shared.nbytes)

    def copy_to(self, tensor: Tensor) -> Tensor:
        ctypes.memmove(tensor.data_ptr(), self.shared.data_ptr(), self.shared.nbytes)
        return tensor

    def new_tensor(self) -> Tensor:
        """A tensor with the cell's bits. It follows the cell, unless an older one lies here."""
        form = self._form
        if aliases.is_lent(self.address):
            own = torch.empty_strided(form.shape, form.strides, dtype=form.dtype, device="cpu")
            return self.copy_to(own)
        self.follow()
        # It has a storage of its own, so `torch.save` writes no more than this tensor.
        view = self._flat(self._memory.private).as_strided(form.shape, form.strides)
        aliases.note_lent(view)
        return view.data  # The view would keep the flat tensor alive, which is an alias.

    def follow(self) -> None:
        self._memory.follow(self.span)
        self.is_followed = True

    def stop_following(self) -> None:
        """Whatever lies here keeps its values from now on."""
        if self.is_followed and aliases.is_lent(self.address):
            self._memory.keep(self.span)
        self.is_followed = False

    def _flat(self, memory: object) -> Tensor:
        form = self._form
        count = math.prod(form.shape)
        return torch.frombuffer(memory, dtype=form.dtype, count=count, offset=self.span.start)


def size_of(forms: list[Form]) -> int:
    """The bytes that a machine's copy of such entries takes."""
    return sum(_length(form) * (1 + len(form.keys)) for form in forms)


class OneCopy:
    def __init__(self, forms: list[Form], memory: MachineMemory) -> None:
        self.memory = memory
        self.cells: list[dict[str, Cell]] = [{} for _ in forms]
        """By entry and key."""
        end = 0
        for cells, form in zip(self.cells, forms, strict=True):
            for key in form.keys:
                cells[key] = Cell(memory, form, end)
                end = cells[key].span.stop
        self.followable_bytes = end
        """The optimizer's state comes first, and has this many."""
        for cells, form in zip(self.cells, forms, strict=True):
            cells[WEIGHT] = Cell(memory, form, end)
            end = cells[WEIGHT].span.stop
        # Another thread may still be reading the memory that a tensor has just left.
        self._left: list[Tensor] = []

    def equal_entries(self, entries: list[Entry]) -> set[int]:
        """The entries that have their cells' bits.

        No other entry is left with a tensor that follows, so its cells may be filled anew.
        """
        self._free_what_was_left()
        self._notice_copied_pages()
        equal = set()
        for index, (entry, cells) in enumerate(zip(entries, self.cells, strict=True)):
            is_equal = True
            for key, cell in cells.items():
                tensor = entry.tensors.get(key)
                if tensor is None or not cell.is_followed or tensor.data_ptr() != cell.address:
                    cell.stop_following()
                    if tensor is not None and is_equal:
                        is_equal = cell.equals(tensor)
            if is_equal:
                equal.add(index)
            else:
                for cell in cells.values():
                    cell.stop_following()
        return equal

    def fill(self, index: int, entry: Entry) -> None:
        """Writes this worker's values to the cells. No worker may be following them."""
        for cell, tensor in self._pairs(index, entry):
            cell.fill(tensor)

    def follow(self, index: int, entry: Entry, state: State) -> None:
        """Lets an equal entry's optimizer state follow its cells, where that leaves no alias."""
        for key in entry.tensors.keys() - {WEIGHT}:
            cell, tensor = self.cells[index][key], entry.tensors[key]
            address = tensor.data_ptr()
            if address == cell.address:
                if not cell.is_followed:
                    cell.follow()
            elif not aliases.is_lent(cell.address) and aliases.is_alone(tensor):
                new, old = cell.new_tensor(), tensor.data
                tensor.data = new
                if aliases.is_alone(old):
                    self._left.append(old)
                    state.memory.moved(address, tensor)
                else:  # Another thread has made an alias just now.
                    tensor.data = old

    def catch_up(self, updated: dict[int, Entry]) -> None:
        """Gives the entries the new bits of their cells. Call it once all workers have written."""
        self._notice_copied_pages()  # Another thread may have locked them, half updated.
        for index, entry in updated.items():
            for cell, tensor in self._pairs(index, entry):
                if not cell.is_followed or tensor.data_ptr() != cell.address:
                    cell.copy_to(tensor)

    def stop_following(self) -> None:
        for cell in self._followed():
            cell.stop_following()

    def _pairs(self, index: int, entry: Entry) -> Iterator[tuple[Cell, Tensor]]:
        return ((self.cells[index][key], tensor) for key, tensor in entry.tensors.items())

    def _followed(self) -> list[Cell]:
        return [cell for cells in self.cells for cell in cells.values() if cell.is_followed]

    def _notice_copied_pages(self) -> None:
        followed = self._followed()
        for index in self.memory.written([cell.span for cell in followed]):
            followed[index].stop_following()

    def _free_what_was_left(self) -> None:
        if self._left:
            self._left.clear()
            trim_heap()


def _length(form: Form) -> int:
    length = math.prod(form.shape) * form.dtype.itemsize
    return length + -length % mmap.PAGESIZE
