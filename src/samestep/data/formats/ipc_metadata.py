"""Reads what pyarrow does not show of Arrow's metadata.

That metadata is FlatBuffers tables. The fields' numbers are those of File.fbs, Message.fbs and
Schema.fbs in Arrow's specification.
"""

import struct
from contextlib import suppress

DICTIONARIES, BATCHES = 2, 3
"""Two lists in a file's footer."""
_FOOTER_SCHEMA, _MESSAGE_HEADER, _FIELDS, _CHILDREN, _METADATA, _KEY, _VALUE = 1, 2, 1, 5, 6, 0, 1
_CONTINUATION = b"\xff" * 4


def listed_ranges(footer: bytes, field: int) -> list[tuple[int, int]]:
    """The start and length of each message in one of the footer's lists."""
    start, count = _vector(footer, _follow(footer, 0), field)
    listed = struct.iter_unpack("<qi4xq", footer[start : start + 24 * count])
    return [(offset, head + body) for offset, head, body in listed]


def plain_footer(footer: bytes) -> bytes:
    return _without_extensions(footer, 0, _FOOTER_SCHEMA)


def plain_schema(stream: bytes) -> bytes:
    """For bytes that begin with a schema's message."""
    return _without_extensions(stream, 8 if stream[:4] == _CONTINUATION else 4, _MESSAGE_HEADER)


def _without_extensions(data: bytes, root: int, schema: int) -> bytes:
    """The same bytes, but that no extension type other than Arrow's own keeps its name.

    pyarrow runs the code of any type that the program has registered under such a name.
    """
    plain, seen = bytearray(data), set[int]()
    with suppress(struct.error, IndexError):  # pyarrow says what is wrong with such metadata.
        fields = _tables(data, _child(data, _follow(data, root), schema), _FIELDS)
        while fields:
            if (field := fields.pop()) in seen:
                continue
            seen.add(field)
            fields += _tables(data, field, _CHILDREN)
            for pair in _tables(data, field, _METADATA):
                (key, length), (name, letters) = (_vector(data, pair, n) for n in (_KEY, _VALUE))
                is_name = data[key : key + length] == b"ARROW:extension:name"
                if is_name and letters and not data.startswith(b"arrow.", name):
                    plain[name] = ord("?")
    return bytes(plain)


def _number(data: bytes, code: str, at: int) -> int:
    return int(struct.unpack_from(f"<{code}", data, at)[0])


def _follow(data: bytes, at: int) -> int:
    return at + _number(data, "I", at)


def _child(data: bytes, table: int, field: int) -> int:
    """Where the table or the vector in this field is, or 0 if it has none."""
    slots, slot = table - _number(data, "i", table), 4 + 2 * field
    if slot >= _number(data, "H", slots) or not (place := _number(data, "H", slots + slot)):
        return 0
    return _follow(data, table + place)


def _vector(data: bytes, table: int, field: int) -> tuple[int, int]:
    """Where the items of a list or a string start, and their number."""
    start = _child(data, table, field)
    return start + 4, _number(data, "I", start) if start else 0


def _tables(data: bytes, table: int, field: int) -> list[int]:
    start, count = _vector(data, table, field)
    return [_follow(data, start + 4 * item) for item in range(count)]
