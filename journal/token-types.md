# Telling tokens from masks, and from tokens of another width

## The problem

`index` joined every `.npy` and `.bin` of a folder into one stream. Fine-tuning sets keep a mask beside their tokens, and 0 and 1 are valid
ids, so a third to a half of the records were masks and nothing crashed. And only one wrong `--dtype` was noticed: 32 bits read as 16, or 64 as 32.

## Masks

| Option | Verdict |
| --- | --- |
| Leave out files with `mask` in their name | A guess, and it misses `b.npy` |
| Ask for a choice, as for splits | That check passes over files that the user names, and the shell names all of `data/*.npy` |
| **Refuse a file of only zeros and ones among files that are not** | Chosen. It needs no name and no type, since the bytes of 0 and 1 are few in every type |

The reading ends at the first other byte, so real tokens cost one block of 16 KiB a file. A corpus of masks alone is accepted, since someone who indexes only those means it.
Labels are tokens but for their -100s, so values cannot tell them. They, and positions, are known by a word in their path, and need a choice as splits do.

## Widths

The first idea was a bound: no id is over 2^24. But characters stored in 16 bits, as nanoGPT's are, make numbers of only 4 million in 32, and item ids
can be larger than that. What holds for all of them is that two neighbouring tokens are alike, and a token's two halves are not. So the check compares the mean
logarithms of the halves. For 16 bits that is no sign, since a vocabulary of 50,000 fills both bytes, so there the bytes must also be UTF-8.

`experiments/wrong_types.py` gave these refusals in 1,000 pieces of 1,024 to 16,384 tokens, and in brackets in pieces of 104 to 1,024 where that differs.
Rows with code and prose show the worse of the two.

| Tokens, and their type | Read as `uint8` | `uint16` | `uint32` | `int64` |
| --- | --- | --- | --- | --- |
| GPT-2, `uint16` | 1,000 (783) | **0** | 1,000 (998) | 1,000 |
| GPT-2, `uint32` | 1,000 (999) | 1,000 | **0** | 1,000 (997) |
| XLM-R, `uint32` | 1,000 | 1,000 | **0** | 1,000 (994) |
| Either, `int64` | 1,000 | 1,000 | 1,000 | **0** |
| Bytes of code, `uint8` | **0** | 1,000 (971) | 1,000 | 1,000 (971) |
| Uniform below 50,257, `uint16` | 654 (0) | **0** | 1,000 | 1,000 |

No right type was doubted in any of the 34,000 trials. The first version missed nearly all `int64` that was read as bytes, since three of four even bytes are
zeros too. It now also looks at every fourth byte.

With no false alarm, one file of 1,024 tokens is enough to refuse. So every file is checked, and one shard of another width among thirty is found. Headers still
need a tenth of a sample, as `token-headers.md` explains.

What still passes: any width under `--header-bytes`, which is how a user overrules these checks, and labels whose name has none of the known words or that are named one by one.

## Sound files that are not text

Those trials had only text, and were run before the fixes below. `experiments/sound_tokens.py` writes 42 shapes, such as DNA, bytes, audio codes and padded rows, in each type that holds them: 218 files.
Nine were refused for their width, and three of those are [mended](bugs/sound-tokens-refused.md). The other six have two kinds of token in turn, such as a state
and one of four actions. Their bytes are also valid tokens of twice the width, so they need `--header-bytes 0`, which the message names.
