"""The program's functions under `functools.cache`.

Such a cache is data only if its function reads something that passes change. Any other fills again
with the same values, so it is neither saved nor named.
"""

import gc
from functools import cache
from types import FunctionType
from typing import Any
from weakref import WeakSet

from samestep.state.outside.interpreter import CannotSave
from samestep.state.outside.kinds import is_own_code
from samestep.state.outside.parts.base import CONTENT, UNREADABLE, Items, Kind, Parts
from samestep.state.outside.saved import Saved

WRAPPER: type = type(cache(len))
MISSES = "(misses)"  # It shows that the cache has been filled, and is never saved.
are_data = WeakSet[Any]()


def is_own_memo(value: Any) -> bool:
    return type(inner := vars(value).get("__wrapped__")) is FunctionType and is_own_code(inner)


class Memo(Kind):
    def read(self, value: Any, saved: Saved) -> Parts:
        if value not in are_data:
            return Parts({MISSES: value.cache_info().misses}, quiet=[MISSES])
        return Parts({CONTENT: UNREADABLE if (table := _table(value)) is None else Items(table)})

    def put(self, value: Any, key: str, item: Any) -> None:
        if key != CONTENT or (table := _table(value)) is None:
            raise CannotSave
        are_data.add(value)
        Items(table).fill(item)


def _table(wrapper: Any) -> dict[Any, Any] | None:
    """None if it has a limit, since its results then lie in C."""
    dicts = [x for x in gc.get_referents(wrapper) if type(x) is dict and x is not vars(wrapper)]
    return dicts[0] if len(dicts) == 1 and wrapper.cache_info().maxsize is None else None
