"""How often is a wrong `--dtype` noticed, and a right one doubted? Needs `tokenizers`.

The text is Python's own library, as code and as the prose of its help topics. Each trial is a piece
of it of a random length, and a row is the type in which that piece is stored.
"""

import sysconfig
from pathlib import Path
from pydoc_data.topics import topics

import numpy as np
from tokenizers import Tokenizer

from samestep.data.formats.token_types import doubt_about_type

TRIALS, TYPES = 1000, ("uint8", "uint16", "uint32", "int64")
sources = sorted(Path(sysconfig.get_path("stdlib")).glob("*.py"))
code = "".join(path.read_text(errors="ignore") for path in sources)[:2_000_000]
prose = " ".join(" ".join(topics.values()).split())
rng = np.random.default_rng(0)
streams = {
    f"{model.split('/')[1]} {kind}": np.array(Tokenizer.from_pretrained(model).encode(text).ids)
    for model in ("openai-community/gpt2", "FacebookAI/xlm-roberta-base")
    for kind, text in (("code", code), ("prose", prose))
} | {"bytes": np.frombuffer(code.encode(), np.uint8), "uniform": rng.integers(0, 50_257, 10**6)}
for least, most in (104, 1024), (1024, 16_384):
    print(f"{least} to {most} tokens; doubts in {TRIALS} trials when read as", *TYPES)
    for name, stream in streams.items():
        for real in (each for each in TYPES if stream.max() <= np.iinfo(each).max):
            doubts = np.zeros(len(TYPES), int)
            for length in rng.integers(least, most, TRIALS) // 8 * 8:
                first = rng.integers(len(stream) - length)
                sample = stream[first : first + length].astype(real).tobytes()[: 1 << 15]
                doubts += [bool(doubt_about_type(sample, np.dtype(each))) for each in TYPES]
            print(f"  {name}, {real}:", *doubts)
