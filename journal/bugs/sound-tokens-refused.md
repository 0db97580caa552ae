# `index` refused four kinds of sound token files

**Found by** a review of the checks in `../token-types.md`, before any release, and by `../experiments/sound_tokens.py`.

| File | Taken for | Cause | Fix |
| --- | --- | --- | --- |
| A chromosome that begins with 17 million unknown bases, as 0 | A mask | Only the first 16 MiB were read | The sample is spread over the file |
| `TypeScript.npy` beside `Python.npy` | A column of types | The word `type` | Only `token_type` and `type_ids` count |
| Bytes in `uint16`, in long rows padded with 257 | Pairs of bytes | The halves of 257 are equal | The commonest token is left out, as padding |
| 16-bit sound | Ids that had wrapped | The median of the distinct negative values | The median of all of them, with a lower bound |

**Test.** One for each in `tests/data/test_not_tokens.py`. All four failed before the fix.
