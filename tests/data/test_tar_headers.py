"""Samples come out as they went in, whichever way their headers are read."""

import io
import tarfile

import pytest

from samestep.data.formats.tar import _unpack, _unpack_plain

LONG = f"{'folder/' * 16}name"


@pytest.mark.parametrize("form", [tarfile.USTAR_FORMAT, tarfile.GNU_FORMAT, tarfile.PAX_FORMAT])
@pytest.mark.parametrize("key", ["a/0001", "n" * 92, "ñ", "\udcff", "new\nline", LONG])
def test_a_sample_is_read_as_it_was_written(form, key):
    fields = {"jpg": b"\0" * 513, "seg.png": b"", "CLS": b"7" * 512}
    stream = io.BytesIO()
    with tarfile.open(fileobj=stream, mode="w", format=form, encoding="utf-8") as archive:
        for name, data in [*((f"{key}.{x}", fields[x]) for x in fields), ("__meta__/a.b", b"!")]:
            member = tarfile.TarInfo(name)
            member.size, member.mtime = len(data), 1.5
            archive.addfile(member, io.BytesIO(data))
        record = stream.getvalue()
    wanted = {"__key__": key} | {name.lower(): data for name, data in fields.items()}
    assert (_unpack_plain(record) or wanted) == _unpack(record) == wanted
    if key.isascii() and key != LONG:
        assert _unpack_plain(record) == wanted
