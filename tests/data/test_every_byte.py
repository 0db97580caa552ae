"""Each byte of a file is in a record, or is framing, or stops the index by name."""

import bz2
import gzip
import io
import json
import lzma
import random
import struct
import tarfile

import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from samestep.core.errors import DataError
from samestep.system.zstd import zstd

PACKERS = {".gz": gzip.compress, ".zst": zstd.compress, ".bz2": bz2.compress, ".xz": lzma.compress}
PARTS = [b"".join(b"line %d\n" % n for n in range(at, at + 50)) for at in (0, 50, 100)]
LINES = b"".join(PARTS).splitlines()


@pytest.mark.parametrize("ending", PACKERS)
@pytest.mark.parametrize("which", [1, 2])
def test_a_later_stream_is_read_or_refused(put, indexed, everything, ending, which):
    streams = [PACKERS[ending](part) for part in PARTS]
    sound = streams[which]
    flips = [sound[:at] + bytes([sound[at] ^ 16]) + sound[at + 1 :] for at in range(6)]
    for damaged in [bytes(len(sound)), bytes(8) + sound[8:], b"junk", sound[:1], *flips]:
        streams[which] = damaged
        put({f"a.txt{ending}": b"".join(streams)})
        try:
            assert everything(indexed()) == LINES  # A time stamp in a header may change freely.
        except DataError as error:
            assert f"a.txt{ending}: it is truncated, damaged" in str(error)


@pytest.mark.parametrize(
    ("ending", "framing"),
    [(".xz", bytes(4)), (".gz", bytes(3)), (".zst", struct.pack("<II", 0x184D2A50, 3) + b"abc")]
    + [(ending, pack(b"")) for ending, pack in PACKERS.items()],
    ids=lambda value: value if isinstance(value, str) else len(value),
)
def test_framing_between_streams_is_skipped(put, indexed, everything, ending, framing):
    put({f"a.txt{ending}": b"".join(PACKERS[ending](part) + framing for part in PARTS)})
    assert everything(indexed()) == LINES


def tar(samples, size):
    rng = random.Random(0)
    with tarfile.open(fileobj=(out := io.BytesIO()), mode="w") as archive:
        for number in range(samples):
            member = tarfile.TarInfo(f"{number}.bin")
            member.size = size
            archive.addfile(member, io.BytesIO(rng.randbytes(size)))
    return out.getvalue()


@pytest.mark.parametrize("hole", [slice(50_000, 1_500_000), slice(50_000, None), slice(None)])
def test_a_hole_in_a_tar_is_not_its_end(put, indexed, hole):
    data = bytearray(tar(100, 20_000))
    data[hole] = bytes(len(data[hole]))
    put({"a.tar": bytes(data), "b.tar": tar(1, 1)})
    with pytest.raises(DataError, match=r"a\.tar: it is truncated or damaged at byte"):
        indexed()


@pytest.mark.parametrize("record", [512, 10240, 100 * 512, 126 * 512, 1 << 20])
@pytest.mark.parametrize("name", ["a.tar", "a.tgz"])
def test_a_tar_may_be_filled_up_to_whole_records(put, indexed, name, record):
    data = tar(3, 512)[: 4 * 1024] if name == "a.tar" else gzip.compress(tar(3, 512))
    put({name: data + bytes(-len(data) % record)})
    assert indexed().records == 3


@pytest.mark.parametrize(
    "text",
    [
        "title\none\rtwo\r",
        "one\rtwo\r\n\n",
        "a line\n" * 500 + "old\r" * 100 + "a line\n" * 500,
        "a line\n" * 500 + "one\rtwo\r",
    ],
    ids=["titled", "blank last line", "in the middle", "at the end"],
)
def test_lines_that_end_in_a_carriage_return_are_refused_anywhere(put, indexed, text):
    put({"a.txt": text})
    with pytest.raises(DataError, match=r"a\.txt: .*carriage return"):
        indexed()


def test_a_stray_carriage_return_stays_in_its_line(put, indexed, everything):
    put({"a.txt": "one\ntw\ro\nthree\n"})
    assert everything(indexed()) == [b"one", b"tw\ro", b"three"]


@pytest.mark.parametrize("name", ["a.jsonl", "a.ndjson"])
@pytest.mark.parametrize("document", [{"text": {"0": "one", "1": "two"}}, ["one", "two"]])
def test_a_json_document_is_refused_under_any_ending(put, indexed, name, document):
    put({name: json.dumps(document)})
    with pytest.raises(DataError, match=f"{name}: it is one JSON"):
        indexed()


def test_the_advice_for_a_tar_with_much_padding_works(put, indexed):
    put({"a.tar": (data := tar(3, 512) + bytes(20480))})
    with pytest.raises(DataError, match="truncate -s 4096"):
        indexed()
    put({"a.tar": data[:4096]})
    assert indexed().records == 3


def appended_tar():
    """As `tar -A` leaves five small shards: with one more record of zeros."""
    return tar(5, 2) + bytes(tarfile.RECORDSIZE)


@pytest.mark.parametrize("name", ["a.tar", "a.tgz"])
def test_joined_shards_are_taken_as_they_are_on_request(put, indexed, name):
    pack = gzip.compress if name == "a.tgz" else bytes
    put({name: pack(appended_tar())})
    with pytest.raises(DataError, match=r"`tar -A`.*its 5 samples are all.*--as-is"):
        indexed()
    assert indexed(as_is=True).records == 5
    for damaged in (appended_tar() + tar(1, 1), appended_tar()[:4096]):
        put({name: pack(damaged)})
        with pytest.raises(DataError, match="truncated or damaged"):
            indexed(as_is=True)


@pytest.mark.xfail(strict=True, raises=DataError, reason="sound-tar-called-damaged")
def test_shards_that_tar_has_joined_are_indexed(put, indexed):
    put({"a.tar": appended_tar()})
    assert indexed().records == 5


def test_a_lost_tail_with_the_bytes_of_joined_shards_is_refused(put, indexed):
    whole = tar(19, 2)
    damaged = whole[:5120].ljust(len(whole), b"\0")
    assert damaged == appended_tar()
    put({"a.tar": damaged})
    with pytest.raises(DataError, match="truncated or damaged at byte 5,120"):
        indexed()


@pytest.mark.parametrize("text", ["PAR1PAR1", "in PAR1PAR1PAR1", "\1\0\0\0PAR1PAR1"])
def test_a_string_in_a_page_index_is_no_seam_between_files(put, indexed, text):
    pq.write_table(pa.table({"text": [text] * 3}), out := io.BytesIO(), write_page_index=True)
    put({"a.parquet": out.getvalue()})
    assert indexed().records == 3
    put({"a.parquet": out.getvalue() * 2})
    with pytest.raises(DataError, match="joined end to end"):
        indexed()
