"""How often do real bare tokens look like a header? Needs `tokenizers<1` and GPT-2's tokenizer.

The text is Python's own library, once as code and once as the prose of its help topics. Each trial
is a file of 100 to 100,000 tokens, cut from it at random.
"""

import re
import sysconfig
import tempfile
from collections import Counter
from pathlib import Path
from pydoc_data.topics import topics

import numpy as np
from tokenizers import Tokenizer

from samestep.data.formats.bare_tokens import doubt_about

TRIALS = 20_000
encode = Tokenizer.from_pretrained("openai-community/gpt2").encode
sources = sorted(Path(sysconfig.get_path("stdlib")).glob("*.py"))
code = "".join(path.read_text(errors="ignore") for path in sources)[:2_000_000]
prose = " ".join(" ".join(topics.values()).split())
rng = np.random.default_rng(0)
streams = {
    "code": np.array(encode(code).ids),
    "prose": np.array(encode(prose).ids),
    "bytes": np.frombuffer(code.encode(), np.uint8),
    "uniform": rng.integers(0, 50_257, 1_000_000),
    "counting": np.arange(1_000_000) % 65_536,
}
with tempfile.NamedTemporaryFile(dir="/dev/shm") as file:
    for name, stream in streams.items():
        for dtype in map(np.dtype, ("uint16", "uint32")):
            signs = Counter()
            for _ in range(TRIALS):
                length = int(10 ** rng.uniform(2, 5))
                first = rng.integers(len(stream) - length)
                stream[first : first + length].astype(dtype).tofile(file.name)
                if sign := doubt_about(file.name, dtype):
                    signs[re.split("['\"0-9]", sign)[0]] += 1
            print(name, dtype, f"{signs.total()} of {TRIALS:,}", dict(signs))
