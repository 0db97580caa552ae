"""The parts of libraries' hashes, documents, databases and samplers, wherever they are kept."""

import sys
from collections.abc import Iterator
from contextlib import closing, suppress
from itertools import chain
from operator import attrgetter
from typing import Any

import numpy as np

from samestep.core.entries import digest_of
from samestep.state.outside.kinds import living
from samestep.state.outside.parts import transactions
from samestep.state.outside.parts.base import CONTENT, FIXED, Elements, Items, Kind, Parts
from samestep.state.outside.parts.tables import Cells, bytes_of_polars
from samestep.state.outside.saved import Saved

_HASHES = "_hashlib", "_blake2", "_md5", "_sha1", "_sha2", "_sha256", "_sha512", "_sha3", "hmac"
_OF_ELEMENT = "tag", "attrib", "text", "tail"
_LARGEST_COPY = 16 << 20  # Each search copies it.
_COUNTERS = 24, 40, 92  # Where a database's header counts writes, which a restore adds to.
_IS_OPEN = 24  # A copy has no use for that byte, so it says whether a transaction is open.
_WRITES = "(writes)"


def kind_for(kind: type) -> Kind | None:
    match str(kind.__module__), kind.__name__:
        case module, _ if module in _HASHES and hasattr(kind, "hexdigest"):
            return Hash()
        case "xml.etree.ElementTree", "Element":
            return Element()
        case "xml.etree.ElementTree", "ElementTree":
            return Tree()
        case "sqlite3", "Connection":
            return Database()
        case "sqlite3", "Cursor":
            return Cursor()
        case "polars.dataframe.frame", "DataFrame":
            return Columns()
        case "openpyxl.workbook.workbook", "Workbook":
            return Workbook()
        case "openpyxl.worksheet.worksheet", "Worksheet":
            return Sheet()
        case module, _ if module.startswith("scipy.stats."):
            bases = {each.__name__ for each in kind.__mro__}
            if bases & {"rv_frozen", "multi_rv_frozen"}:
                return Distribution()
            return Engine() if "QMCEngine" in bases else None
    return None


class Native(Kind):
    """Stored samples of a preamble lack what lies in these."""


class Hash(Native):
    def read(self, value: Any, saved: Saved) -> Parts:
        return Parts({FIXED: value.digest() if value.digest_size else value.digest(16)})


class Element(Native):
    def read(self, value: Any, saved: Saved) -> Parts:
        return Parts({key: getattr(value, key) for key in _OF_ELEMENT} | {CONTENT: Items(value[:])})

    def put(self, value: Any, key: str, item: Any) -> None:
        if key == CONTENT:
            value[:] = item
        else:
            setattr(value, key, item)


def inside_elements(elements: list[Any]) -> Iterator[Any]:
    """All that these hold, at the speed of C."""
    readers: list[Any] = [len, *map(attrgetter, _OF_ELEMENT)]
    return chain(*(map(each, elements) for each in readers), *elements)


class Tree(Native):
    def read(self, value: Any, saved: Saved) -> Parts:
        return Parts({"(root)": value.getroot()})

    def put(self, value: Any, key: str, item: Any) -> None:
        value._setroot(item)


class Engine(Native):
    """A quasi-random sequence of SciPy's."""

    def read(self, value: Any, saved: Saved) -> Parts:
        return Parts(dict(vars(value)))

    def put(self, value: Any, key: str, item: Any) -> None:
        vars(value)[key] = item


class Distribution(Native):
    """A frozen one of SciPy's. NumPy's global generator is seeded for each pass."""

    def read(self, value: Any, saved: Saved) -> Parts:
        is_global = value.random_state is vars(np.random.mtrand)["_rand"]
        return Parts({"random_state": None if is_global else value.random_state})

    def put(self, value: Any, key: str, item: Any) -> None:
        value.random_state = item


class Columns(Native):
    """A DataFrame of Polars'."""

    def read(self, value: Any, saved: Saved) -> Parts:
        if "Object" in map(str, value.dtypes):
            return Parts({FIXED: Cells(value)})
        is_large = value.estimated_size() > _LARGEST_COPY
        return Parts({CONTENT: Cells(value) if is_large else bytes_of_polars(value)})

    def put(self, value: Any, key: str, item: Any) -> None:
        value.__setstate__(item.tobytes())


class Workbook(Native):
    def read(self, value: Any, saved: Saved) -> Parts:
        return Parts({FIXED: tuple(value.worksheets)})


class Sheet(Native):
    """One of openpyxl's. A read may add an empty cell."""

    def read(self, value: Any, saved: Saved) -> Parts:
        cells = [(at, x.value) for at, x in value._cells.items() if x.value is not None]
        return Parts({FIXED: digest_of(ascii(cells))})


class Cursor(Native):
    """The numbers in it are not its place. See `effects/places.py`."""

    def read(self, value: Any, saved: Saved) -> Parts:
        return Parts(passages={"(connection)": value.connection})


class Database(Native):
    """A connection of SQLite's. One to a file is the program's own affair."""

    def read(self, value: Any, saved: Saved) -> Parts:
        with suppress(value.Error):  # It may be closed, or be another thread's.
            files = [file for _, _, file in _pragma(value, "database_list")]
            if files[0]:
                return Parts()
            [[pages]], [[page]] = _pragma(value, "page_count"), _pragma(value, "page_size")
            is_open = value.in_transaction
            fits = not files[1:] and 0 < pages * page <= _LARGEST_COPY
            if not fits or (is_open and not transactions.can_go_on(value)):
                return Parts({FIXED: (value.total_changes, pages)})
            content = np.frombuffer(value.serialize(), np.uint8).copy()
            for at in _COUNTERS:
                content[at : at + 4] = 0
            content[_IS_OPEN] = is_open
            # Equal pages may be those of a later transaction.
            writes = {_WRITES: value.total_changes} if is_open else {}
            return Parts({CONTENT: Elements(content), **writes}, quiet=[_WRITES])
        return Parts()

    def put(self, value: Any, key: str, item: Any) -> None:
        if key == CONTENT:
            self._fill(value, item)
        if value.in_transaction or (key == CONTENT and item[_IS_OPEN]):
            transactions.reopen(value)

    def _fill(self, value: Any, item: Any) -> None:
        sqlite = sys.modules["sqlite3"]
        for cursor in living(lambda kind: sqlite.Cursor in kind.__mro__):
            with suppress(sqlite.ProgrammingError):  # It may be closed.
                if cursor.connection is value and cursor.description:
                    cursor.execute("")  # An unfinished query of the first rows would lock them.
        with closing(sqlite.connect(":memory:")) as source:
            source.deserialize(item.tobytes())
            value.commit()
            source.backup(value)


READ_IN_PART = Database, Distribution, Sheet, Workbook  # They have settings too.


def _pragma(connection: Any, name: str) -> list[Any]:
    return transactions.rows_of(connection, f"pragma {name}")
