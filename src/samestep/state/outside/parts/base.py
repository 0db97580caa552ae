"""A value of the program's as named parts, each of which can be read and set."""

from collections import OrderedDict, deque
from collections.abc import Collection
from dataclasses import dataclass, field
from itertools import islice
from typing import Any, NamedTuple

from samestep.state.outside.interpreter import CannotSave
from samestep.state.outside.kinds import is_a
from samestep.state.outside.saved import Saved
from samestep.state.outside.set_tables import Layout, lay_out, layout_of, mark_of_table

# A key is a variable's or an attribute's name, "[" and a dict's key, or a word in brackets.
CONTENT = "(content)"
KEYS = "(keys)"
YIELD = "(yield)"  # Where a generator is paused. It is set before all else.
PLACE = "(place)"  # How far an iterator has come. It is set after all else.
HOOKS = "(hooks)"
FIXED = "(fixed)"
CANNOT_BE_SET = HOOKS, FIXED  # The endings of such keys.
UNREADABLE = object()  # A part that is taken to change, and cannot be saved.
BASES = OrderedDict, dict, list, deque, set, tuple, frozenset
MOST_ITEMS = 1000  # A larger container is compared and saved as one value.
_END_ITEMS = 32


class Members(list[Any]):
    """Those of a set, in its order."""

    layout: Layout


class Items:
    """What a container holds. Reading it calls none of a subclass's methods."""

    def __init__(self, container: Any) -> None:
        self._container = container
        self.base: Any = next(kind for kind in BASES if is_a(container, kind))
        self.size: int = self.base.__len__(container)

    def all(self) -> list[Any]:
        """A dict gives its keys, and then its values."""
        values = self.base.values(self._container) if is_a(self._container, dict) else ()
        return [*self.base.__iter__(self._container), *values]

    def layout(self) -> list[Layout]:
        """A set has one, and no other container does."""
        return [layout_of(self._container)] if self.base in (set, frozenset) else []

    def shape(self) -> tuple[int, int]:
        """Its size, and a mark of its layout."""
        return self.size, mark_of_table(self._container) if self.base in (set, frozenset) else 0

    def ends(self) -> list[Any]:
        """A few values from each end."""
        is_dict = is_a(self._container, dict)
        items = self.base.values(self._container) if is_dict else self._container
        kind = type(items) if is_dict else self.base
        found = list(islice(kind.__iter__(items), _END_ITEMS))
        if hasattr(kind, "__reversed__"):
            found += islice(kind.__reversed__(items), min(self.size - len(found), _END_ITEMS))
        return found

    def fill(self, items: list[Any]) -> None:
        """`items` is as `all` gives it."""
        base, container, half = self.base, self._container, len(items) // 2
        base.clear(container)
        if is_a(container, dict):
            for key, item in zip(items[:half], items[half:], strict=True):
                base.__setitem__(container, key, item)
        else:
            (base.update if base is set else base.extend)(container, items)
        self.arrange(items)

    def arrange(self, items: list[Any]) -> None:
        """It holds these already."""
        if type(items) is Members and self.base in (set, frozenset):
            lay_out(self._container, items, items.layout)


class Elements(NamedTuple):
    """What an array or a tensor holds."""

    array: Any


@dataclass
class Parts:
    values: dict[str, Any] = field(default_factory=dict)
    # The search goes on through these, but the state or the guard answers for what they are.
    passages: dict[str, Any] = field(default_factory=dict)
    skipped: Collection[str] = ()  # Keys that are there, and carry nothing.
    quiet: Collection[str] = ()  # Those of `values` that are saved, but neither named nor refused.
    private: Collection[str] = ()  # Those of `quiet` that are saved only along with another part.
    is_librarys: bool = False  # Whether only its hooks are ever refused.


class Kind:
    """Reads and sets the parts of one kind of value. This base finds none."""

    deletes = False  # Whether a part that has gone must be deleted, by setting it to `ABSENT`.

    def read(self, value: Any, saved: Saved) -> Parts:
        return Parts()

    def put(self, value: Any, key: str, item: Any) -> None:
        """Raises if the item does not fit the value."""
        raise CannotSave

    def form(self, value: Any) -> Any:
        """What `put` cannot change. A value whose form has changed counts as another."""
        return None
