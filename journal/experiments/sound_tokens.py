"""Which sound token files does `index` refuse? Each shape is written in each type that holds it."""

import sysconfig
import tempfile
from pathlib import Path
from pydoc_data.topics import topics

import numpy as np

from samestep.core.errors import DataError
from samestep.data.formats.bare_tokens import doubt_about
from samestep.data.formats.base import Unsound
from samestep.data.formats.token_types import is_mask
from samestep.data.formats.tokens import _check_type

SIZE, ROW = 1 << 17, 512
rng = np.random.default_rng(0)


def as_bytes(text):
    return np.resize(np.frombuffer(text.encode(), np.uint8), SIZE).astype(np.int64)


def padded(tokens, pad, *, left=False, row=ROW):
    used = np.arange(row) < rng.integers(8, ROW // 2, (SIZE // row, 1))
    return np.where(used[:, ::-1] if left else used, tokens.reshape(-1, row), pad)


def in_turn(*ranges):
    return np.stack([rng.integers(*each, SIZE // len(ranges)) for each in ranges], axis=1)


prose = as_bytes(" ".join(" ".join(topics.values()).split()))
code = as_bytes((Path(sysconfig.get_path("stdlib")) / "argparse.py").read_text())
words = rng.zipf(1.2, SIZE) % 50_000
dna = rng.integers(0, 4, SIZE)
cyrillic = "".join(chr(0x430 + x - 97) if x > 96 else " " for x in prose)
chinese = rng.integers(0x4E00, 0x9FA5, SIZE)
wave = np.sin(np.arange(SIZE) / 9) * np.sin(np.arange(SIZE) / 700) + rng.normal(0, 0.02, SIZE)
shapes = {
    "bytes of prose": prose,
    "bytes of code": code,
    "bytes plus 3, as ByT5's": prose + 3,
    "bytes of Cyrillic": as_bytes(cyrillic),
    "bytes of Chinese": as_bytes("".join(map(chr, chinese))),
    "bytes in padded rows": padded(prose, 0),
    "code points of Cyrillic": np.array([*map(ord, cyrillic)]),
    "code points of Chinese": chinese,
    "65 characters": np.unique(prose, return_inverse=True)[1] % 65,
    "DNA, 0 to 3": dna,
    "DNA, 7 to 10": dna + 7,
    "DNA as letters": np.frombuffer(b"ACGT", np.uint8)[dna],
    "DNA after 60,000 N": np.where(np.arange(SIZE) < 60_000, 4, dna),
    "DNA as letters after N": np.where(np.arange(SIZE) < 60_000, 78, dna + 65),
    "DNA in padded rows": padded(dna + 1, 0),
    "6-mers": rng.integers(0, 4096, SIZE),
    "amino acids": rng.integers(4, 24, SIZE),
    "digits": rng.integers(0, 14, SIZE),
    "two symbols": dna % 2,
    **{f"words, padded with {x}": padded(words, x) for x in (0, 1, 2, 50_256, 128_004, -100)},
    **{f"words, padded on the left with {x}": padded(words, x, left=True) for x in (0, 32_000)},
    **{
        f"rows of 32,768, padded on the left with {x}": padded(words, x, left=True, row=1 << 15)
        for x in (0, 2, 32_000, 50_256, 151_643)
    },
    "bytes, padded with 256": padded(prose, 256),
    "bytes, padded with 257": padded(prose, 257),
    "bytes in long rows, padded with 257": padded(prose, 257, row=8192),
    "audio codes": rng.integers(0, 1024, SIZE),
    "audio codes after a vocabulary": rng.integers(128_266, 156_938, SIZE),
    "four codebooks in turn": in_turn(*[(x, x + 1024) for x in range(0, 4096, 1024)]),
    "pitch and length in turn": in_turn((21, 109), (128, 160)),
    "state and action in turn": in_turn((5, 200), (0, 4)),
    "8-bit sound": (wave * 100 + 128).astype(int),
    "16-bit sound": (wave * 28_000).astype(int),
}
tried = 0
with tempfile.NamedTemporaryFile() as file:
    for name, tokens in shapes.items():
        for dtype in map(np.dtype, ("u1", "i1", "u2", "i2", "u4", "i4", "i8")):
            if np.iinfo(dtype).min <= tokens.min() and tokens.max() <= np.iinfo(dtype).max:
                tried += 1
                tokens.astype(dtype).tofile(file.name)
                try:
                    _check_type(file.name, dtype)
                    doubt = "a mask" if is_mask(file.name, 0) else doubt_about(file.name, dtype)
                except (DataError, Unsound) as error:
                    doubt = error
                if doubt:
                    print(f"{name}, {dtype}: {doubt}")
print(len(shapes), "shapes,", tried, "files")
