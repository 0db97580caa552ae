import bz2
import gzip
import json
import lzma
import random

import numpy as np
import pytest

from samestep.core.errors import DataError
from samestep.data import compression
from samestep.data._records import checksum, scan_lines
from samestep.data.formats import base, lines
from samestep.data.table import ENTRY

LINES = [
    b'{"a": 1}',
    '{"b": "é\u2028😀\x85"}'.encode(),
    b"  [1, 2.5e3, null] ",
    b'"\\ud800"',
    b"NaN",
]
CLEAN = b"\n".join(LINES) + b"\n"
BOM = b"\xef\xbb\xbf"
PACKERS = {
    ".gz": gzip.compress,
    ".zst": compression.zstd.compress,
    ".bz2": bz2.compress,
    ".xz": lzma.compress,
}


@pytest.mark.parametrize("name", ["a.jsonl", "A.TXT"])
@pytest.mark.parametrize(
    "saved",
    [
        CLEAN[:-1],
        CLEAN.replace(b"\n", b"\r\n"),
        CLEAN.replace(b"\n", b"\r\r\n", 2),
        BOM + CLEAN,
        BOM + CLEAN.replace(b"\n", b"\n" + BOM),
        b"\n\n" + CLEAN.replace(b"\n", b"\n \t\r\n\n"),
    ],
)
def test_a_file_as_people_save_it_reads_like_a_clean_one(corpus, indexed, everything, name, saved):
    (corpus / name).write_bytes(CLEAN)
    clean = indexed().fingerprint
    (corpus / name).write_bytes(saved)
    manifest = indexed()
    assert (everything(manifest), manifest.fingerprint) == (LINES, clean)


@pytest.mark.parametrize(
    ("name", "saved", "cause"),
    [
        ("a.jsonl", CLEAN + b'\n{"cut": "sho', "line 7 is not a whole JSON value"),
        ("a.jsonl", b'{"a": 1}{"a": 2}\n', "line 1 is not a whole JSON value"),
        ("a.jsonl", b"[" * 10**5, "nests too deeply"),
        ("a.json", json.dumps([{"a": 1}], indent=2).encode(), "line 1 .* not JSON Lines"),
        ("a.json", json.dumps([{"a": 1}] * 3).encode(), "one JSON array"),
        ("a.jsonl", CLEAN + b"\0" * 4096, "line 6 holds a NUL"),
        ("a.jsonl", gzip.compress(CLEAN), "gzip data"),
        ("a.txt", "one\ntwo\n".encode("utf-16"), "UTF-16"),
        ("a.txt", "one\ntwo\n".encode("utf-16-le"), "UTF-16"),
        ("a.txt", "one\ncafé\n".encode("cp1252"), "line 2 is not UTF-8"),
        ("a.txt", b"one\rtwo\r", "carriage return"),
        ("a.txt", b"version https://git-lfs.github.com/spec/v1\nsize 9\n", "Git LFS"),
        ("a.jsonl.gz", CLEAN, "not .gz data"),
        ("a.jsonl.gz", b"", "no bytes"),
        ("a.jsonl.zst", CLEAN, "not .zst data"),
        *[(f"a.jsonl{end}", pack(CLEAN)[:-5], "truncated") for end, pack in PACKERS.items()],
    ],
    ids=lambda value: value if isinstance(value, str) else "",
)
def test_an_unsound_file_is_refused_with_its_name_and_the_cause(
    corpus, indexed, name, saved, cause
):
    (corpus / name).write_bytes(saved)
    with pytest.raises(DataError, match=f"{name}: .*{cause}"):
        indexed()
    assert not (corpus.parent / "corpus.json").exists()


@pytest.mark.parametrize("ending", PACKERS)
def test_compressed_files_of_several_members_read_like_plain(corpus, indexed, everything, ending):
    pack = PACKERS[ending]
    (corpus / f"a.jsonl{ending}").write_bytes(pack(CLEAN[:15]) + pack(CLEAN[15:]))
    (corpus / "b.jsonl").write_bytes(CLEAN)
    assert everything(indexed()) == LINES * 2


@pytest.mark.parametrize(("piece", "chunk"), [(1, 64), (7, 3), (50, 16), (10**6, 1)])
def test_lines_do_not_depend_on_where_a_file_is_cut(
    corpus, indexed, everything, monkeypatch, piece, chunk
):
    monkeypatch.setattr(base, "PIECE_BYTES", piece)
    monkeypatch.setattr(lines, "CHUNK_BYTES", chunk)
    expected = [b"x" * length for length in (1, 2, 130, 1, 49, 50, 51, 7)]
    (corpus / "a.txt").write_bytes(b"\r\n\n".join(expected))
    assert everything(indexed()) == expected


def test_more_lines_in_a_chunk_than_one_scan_holds(corpus, indexed, everything):
    expected = [b"%d" % n for n in range(10_000)]
    (corpus / "a.jsonl").write_bytes(b"\n".join(expected))
    assert everything(indexed()) == expected


def test_a_record_of_100_megabytes(corpus, indexed, everything):
    expected = [b"1", b'"' + b"x" * 100_000_000 + b'"', b"2"]
    (corpus / "a.jsonl").write_bytes(b"\n".join(expected))
    assert everything(indexed(jobs=2)) == expected
    (corpus / "a.jsonl").unlink()


def test_a_record_past_the_limit_is_refused(corpus, indexed, monkeypatch):
    monkeypatch.setattr(base, "MAX_RECORD_BYTES", 10**6)
    (corpus / "a.txt").write_bytes(b"a\n" + b"x" * 2 * 10**6)
    with pytest.raises(DataError, match="byte 2 is longer than the limit"):
        indexed()


def test_the_checksum_is_crc32c():
    assert checksum(b"123456789") == 0xE3069283
    assert checksum(bytes(range(32))) == 0x46DD794E


def vouches(line, is_json):
    count, _, sound = scan_lines(memoryview(line), np.empty(1, ENTRY), is_json)
    return sound and count == 1


def test_the_quick_look_agrees_with_pythons_json_on_mangled_lines():
    rng = random.Random(0)
    value = {"a": [0, -1.5e-7, 10, True, False, None, {}, []], "é€😀 and more": 'q"\\/\n\x01 plain'}
    originals = [json.dumps(value, ensure_ascii=escape).encode() for escape in (True, False)]
    alphabet = b'"\\{}[],:.-+eEu01 \t\0\x1f\x7f\x80\xa0\xc0\xe0\xed\xf4\xffg'
    accepted = 0
    for _ in range(40_000):
        line = bytearray(rng.choice(originals))
        for _ in range(rng.randint(0, 2)):
            at = rng.randrange(len(line) + 1)
            line[at : at + rng.choice([0, 1, 1, 5, 99])] = rng.choices(
                alphabet, k=rng.randint(0, 1)
            )
        try:
            json.loads(line.decode())
            sound = True
        except ValueError:
            sound = False
        assert vouches(line, True) == sound, line
        accepted += sound
    assert 10_000 < accepted < 30_000


def test_the_quick_look_agrees_with_pythons_utf8():
    for lead in range(0x80, 0x100):
        for second in range(0x7F, 0xC1):
            for rest in (b"", b"\x80", b"\xbf\xbf", b"\xc0", b"\x80A", b"and some more"):
                line = b"sixteen letters " + bytes([lead, second]) + rest
                assert vouches(line, False) == (line.decode(errors="ignore").encode() == line)
