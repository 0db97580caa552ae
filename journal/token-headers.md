# Telling tokens from headers

A token file whose header we did not know was taken for bare tokens. The first error even asked for
`--dtype`, which made it pass: 64 tokens behind a lit-gpt header gave 9 windows of 8, and behind an
llm.c evaluation header 72.

The aim was to accept only what is positively recognised. But bare tokens, the commonest kind, have
no signature: any even number of bytes is a valid file of `uint16`.

| Option | What goes against it |
| --- | --- |
| Always demand `--header-bytes 0` for bare files | It breaks every documented command, and people would type it as readily as `--dtype` |
| A longer list of known headers | It is never complete. It is kept for reading a header, and for naming what a file is |
| Check tokens against a vocabulary size | We do not know it, and nearly any two bytes are a GPT-2 token |
| **Check that a file's start looks like the rest of it** | It can err both ways, so it needs a measured error rate and a way to overrule it |

`bare_tokens.py` looks for the four things that headers are made of: a name, a magic number far above
the later tokens, the file's own length, and padding up to a power of two. Each needed an exception
for honest files. Consecutive ids such as 0x4141, 0x4142 spell letters. Rows padded with token 0 look
like a padded header, but have more such runs later. In a small file, an ordinary 32-bit token can
equal the file's length.

The same sample shows `uint32` given as `uint16`, where every second token is nearly 0. That would
otherwise train without any error, so it is refused too.

## How often it is wrong

`experiments/false_headers.py` cuts files of 100 to 100,000 tokens at random from real streams.
These are the false alarms in 20,000 files:

| Tokens | `uint16` | `uint32` |
| --- | --- | --- |
| GPT-2's, of Python code | 0 | 7 |
| GPT-2's, of prose | 3 | 8 |
| Bytes of Python code | 0 | 43 |
| Uniform below 50,257 | 7 | 1 |
| Counting up | 0 | 1 |

All but the seven uniform ones were a token that equalled the file's length. At these rates a check
of each file would refuse most corpora of 48,000 small files. But a writer gives a header to all its
files, so up to 100 are sampled, and a tenth of them must look suspect. Known signatures are still
checked in every file.

The first version missed a 64-bit count in front of `uint32` tokens, since it could be two ordinary
tokens. A test found that, and allowing for it added no false alarm.

What still passes: a header of a few small numbers with no name, length or padding, a trailer, and
one file with an unknown header among more than ten bare ones.

## fairseq

fairseq's index has Megatron's magic and version, but no count of documents, so it was called
truncated. Its size is exactly 26 + 12 bytes a sequence, which a whole Megatron index never has, and
it is now read. Its source showed two more things. Type code 7 is `float64` there and `float32` in
Megatron. And its `lazy` and `huffman` indexes are other formats, which are refused by name. Reading
fairseq opened a new way to be wrong: the two sides of a translation corpus would have been pooled
as unrelated sequences. They are refused.
