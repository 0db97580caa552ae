"""Tells that a part which the loop writes to, and which no search has named yet, has changed.

A rank that is no keeper vouches, at each vote, for all that it carries. Its digests cover what is
named. This covers the rest of what the source shows a write to, such as `stats["skipped"] += bad`.
It only calls for a search, which then decides. See journal/donors.md.
"""

import time
from functools import cache

from samestep.state.outside.carried import Carried
from samestep.state.outside.census import Bulk, Known, leaves_of
from samestep.state.outside.parts.running import Gone
from samestep.state.outside.restoring import Finder
from samestep.state.outside.samples import Sampler
from samestep.state.outside.saved import Saved


class FirstChanges:
    def __init__(self, carried: Carried) -> None:
        self._carried, self._no_state = carried, Saved({})
        self._parts = cache(lambda rank, size: carried.foresight.parts(rank, size))

    def look(self, rank: int, size: int) -> float:
        """Returns what the comparison took. A part tells once, since it may be a timer."""
        parts, began = self._parts(rank, size), time.thread_time()
        parts -= {(known, key) for known, key in parts if key in known.carried}
        finder = self._carried.finder() if parts else None
        changed = {each for each in parts if finder and self._differs(finder, *each)}
        took_s = time.thread_time() - began
        if changed:
            parts -= changed
            is_large = any(type(known.marks.get(key)) is Bulk for known, key in changed)
            self._carried.search(compares_all=is_large)  # Its samples may miss the change.
        return took_s

    def _differs(self, finder: Finder, known: Known, key: str) -> bool:
        mark = known.marks.get(key)
        try:
            item = finder.value_at((*known.path, key))
            if type(mark) is Bulk:
                return Sampler(self._no_state).digest(item) != mark.digest
            leaves = leaves_of(item)
            return leaves is None or self._carried.census.mark_of(leaves, self._no_state) != mark
        except Gone:
            return mark is not None
        except Exception:  # The program's objects may be in any condition.
            return True
