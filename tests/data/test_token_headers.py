"""A header never becomes tokens, and a file of another kind is refused as what it is."""

import bz2
import lzma
import pickle
import shutil
import struct
from pathlib import Path

import numpy as np
import pytest

from samestep.core.errors import DataError

WRITTEN = Path(__file__).parent / "written_tokens"
SEQUENCES = [list(range(70_000, 70_001 + n)) for n in range(12)]
TOKENS = np.random.default_rng(0).integers(1, 50_000, 1200)


def litgpt(tokens, code):
    return struct.pack("<7sQBQ", b"LITPKDS", 1, code, len(tokens)) + tokens.tobytes()


@pytest.mark.parametrize(("dtype", "code"), [("uint16", 8), ("int32", 4)])
def test_litgpt_chunks(corpus, indexed, everything, dtype, code):
    for number, chunk in enumerate(np.split(TOKENS.astype(dtype), 3)):
        (corpus / f"{number}.bin").write_bytes(litgpt(chunk, code))
    assert everything(indexed(window=60)).ravel().tolist() == TOKENS.tolist()
    with pytest.raises(DataError, match="its header has 24 bytes"):
        indexed(window=60, header_bytes=0)
    (corpus / "1.bin").write_bytes(litgpt(chunk, code)[:-4])
    with pytest.raises(DataError, match=r"1\.bin: it is truncated"):
        indexed(window=60)


@pytest.mark.parametrize(
    ("content", "kind"),
    [
        (struct.pack("<4i", 20240522, 1, 3, 90).ljust(1024, b"\0"), "llm.c's evaluation"),
        (struct.pack("<3i", 20240328, 2, 50257).ljust(1024, b"\0"), "llm.c's .* tokenizer"),
        (pickle.dumps(TOKENS, protocol=4), "a pickle"),
        (struct.pack("<Q", 64) + b'{"tokens":{', "safetensors"),
        (bz2.compress(b"tokens"), "bzip2"),
        (lzma.compress(b"tokens"), "xz"),
    ],
    ids=range(6),
)
def test_one_file_of_another_kind_among_many(corpus, indexed, content, kind):
    for number in range(30):
        (TOKENS + number).astype(np.uint16).tofile(corpus / f"{number}.bin")
    (corpus / "other.bin").write_bytes(content + TOKENS.tobytes())
    with pytest.raises(DataError, match=rf"other\.bin: it holds {kind}"):
        indexed(dtype="uint16", window=8)


@pytest.mark.parametrize("zipped", [False, True])
def test_what_torch_saved(corpus, indexed, zipped):
    torch = pytest.importorskip("torch")
    torch.save(torch.tensor(TOKENS), corpus / "a.bin", _use_new_zipfile_serialization=zipped)
    with pytest.raises(DataError, match=r"it holds (a zip|what torch\.save)"):
        indexed(dtype="uint8", window=8)


@pytest.mark.parametrize("dtype", ["uint16", "uint32"])
@pytest.mark.parametrize(
    "header",
    [
        b"TOK1" + bytes(4),
        b"shardfmt",
        b"tk_0\2\0\0\0",
        b'{"type": "tokens"}\n'.ljust(32),
        struct.pack("<I", len(TOKENS)),
        struct.pack("<Q", len(TOKENS)),
        struct.pack("<IIQ", 0xC0FFEE11, 1, len(TOKENS)),
        struct.pack("<II", 278895051, 3).ljust(256, b"\0"),
        struct.pack("<II", 7, 3).ljust(4096, b"\0"),
    ],
    ids=range(9),
)
def test_a_header_of_an_unknown_kind(corpus, indexed, everything, header, dtype):
    (corpus / "a.bin").write_bytes(header + TOKENS.astype(dtype).tobytes())
    with pytest.raises(DataError, match=r"a\.bin: it seems to have a header.*--header-bytes"):
        indexed(dtype=dtype, window=8)
    manifest = indexed(dtype=dtype, window=8, header_bytes=len(header))
    assert everything(manifest).ravel().tolist() == TOKENS.tolist()


BARE = {
    "padded rows": np.where(np.arange(1200) % 128 < 20, TOKENS, 0),
    "leading zeros": np.where(np.arange(1200) < 600, 0, TOKENS),
    "one start token": np.concatenate([[50_256], TOKENS[1:] % 100]),
    "ids that spell letters": np.arange(0x4141, 0x4141 + 1200),
    "counting down": np.arange(1200, 0, -1),
    "bytes of text": np.frombuffer(b"THE TRAGEDY " * 100, np.uint8),
}


@pytest.mark.parametrize("dtype", ["uint16", "uint32", "int64", "float32"])
@pytest.mark.parametrize("name", BARE)
def test_unusual_bare_tokens_are_accepted(corpus, indexed, everything, name, dtype):
    BARE[name].astype(dtype).tofile(corpus / "a.bin")
    assert everything(indexed(dtype=dtype, window=8)).ravel().tolist() == BARE[name].tolist()


@pytest.mark.parametrize(("given", "real"), [("uint16", "uint32"), ("int32", "int64")])
def test_tokens_that_are_wider_than_the_given_type(corpus, indexed, given, real):
    (TOKENS * 3).astype(real).tofile(corpus / "a.bin")
    with pytest.raises(DataError, match=f"Try --dtype {real}"):
        indexed(dtype=given, window=8)


def test_bare_tokens_that_look_like_a_header_by_chance(corpus, indexed):
    (corpus / "chance.bin").write_bytes(b"WORD" + TOKENS[2:].astype(np.uint16).tobytes())
    assert indexed(dtype="uint16", window=1200, header_bytes=0).records == 1
    for number in range(20):
        (TOKENS + number + 1).astype(np.uint16).tofile(corpus / f"{number}.bin")
    assert indexed(dtype="uint16", window=1200).records == 21


@pytest.mark.parametrize(
    ("folder", "dtype"), [("fairseq_mmap", np.uint32), ("megatron_merged", np.int32)]
)
def test_sequences_as_their_library_wrote_them(indexed, everything, folder, dtype):
    sequences = everything(indexed(WRITTEN / folder))
    assert [sequence.tolist() for sequence in sequences] == SEQUENCES
    assert sequences[0].dtype == dtype


def test_other_files_as_their_library_wrote_them(indexed):
    with pytest.raises(DataError, match=r"fairseq's lazy .* --dataset-impl mmap"):
        indexed(WRITTEN / "fairseq_lazy")
    with pytest.raises(DataError, match="LitData"):
        indexed(WRITTEN / "litdata" / "chunk-0-0.bin", dtype="int32", window=4)


def test_a_pair_named_in_capitals(corpus, indexed):
    for path in (WRITTEN / "megatron_merged").iterdir():
        shutil.copy(path, corpus / path.name.upper())
    assert indexed(corpus / "ALL.BIN", format="megatron").records == len(SEQUENCES)


def test_the_two_sides_of_a_translation_corpus_are_not_pooled(corpus, indexed):
    for side in ("de", "en"):
        for path in (WRITTEN / "fairseq_mmap").iterdir():
            shutil.copy(path, corpus / f"train.de-en.{side}{path.suffix}")
    with pytest.raises(DataError, match=r"two sides of a fairseq translation.*--include"):
        indexed()
    assert indexed(include=["*.en.bin"]).records == len(SEQUENCES)
