# Sizing and checksumming Parquet and Arrow blocks

## Problem

Three faults had one cause: the index trusted what pyarrow said about a block.

- A Parquet file of 76 KiB, with four long strings repeated, cost a worker 1.6 GiB. Its footer put
  the row group under 1 MB, so it got no copy with smaller blocks.
- A file that did get a copy had another fingerprint under pyarrow 17, since the checksums covered
  the copy's bytes. The cuts and the number of lanes came from `nbytes`, which is pyarrow's to change.
- Arrow's checksum covered the name of each type. That name changes when a program registers an
  extension type, as `import datasets` does, and the file was then said to have changed.

`nbytes` also crashed the process on an empty batch of unions.

## Knowing a block's size

| Option | Result |
| --- | --- |
| The footer | 0.02 MB for a group that decodes to 80 MB, and 0.03 MB with delta coding |
| Read strings as dictionaries, and trust the footer | 0.10 MB for the first. But pyarrow refuses delta coding this way, and distinct strings take 5.7 ms for 4.5 |
| Decode in the survey | Not built. It decodes every file twice, in a phase that cannot resume |
| **Measure in the scan, which calls for a copy when it must** | No second decoding for a file that needs no copy |

The first two rows are from `python journal/experiments/parquet_dictionaries.py`. The price of the
last is that such a copy is not announced before the work starts. Headers still announce the
common ones.

A row's size is now defined by its value: a string is its bytes and four more, whether it is stored
plainly, in a dictionary, in a run or as a view. It is worked out without expanding anything, so a
row of over 1 GiB is refused before it exists.

Two more ways for a block to outweigh its rows turned up. An Arrow batch can carry a whole file's
dictionary, or all the strings behind its views, which now calls for a copy. And the columns of an
uncompressed batch share one buffer, so a kept label held its unchosen images. The chosen columns
are now copied out.

A copy used to take its rows per block from the file's first rows, which bounds nothing if later
rows are longer. The count now stays as it is while blocks are within four times 1 MiB either way,
and is fitted again otherwise. It is not fitted for every block, since the block order wants one
usual size.

The scan itself is bounded less tightly. pyarrow decodes Parquet by rows and not by bytes, so a
batch of up to 1,024 rows is sized by the one before it. Short rows followed by huge repeated ones
can make one batch large.

## Checksums

In place, a checksum covers stored bytes only: Parquet's chunks and footer as before, and Arrow's
message, dictionaries and schema. That also mended a hole, since the words of a dictionary inside a
struct or list had been in no checksum.

A copy's bytes cannot be made the same under every pyarrow. A checksum of the decoded values could,
but each read would have to put every type in a canonical form, so it was not built. Instead a
copied block's checksum is made from the original's checksums and the block's number, and the block
carries its own hash, seeded with that checksum. Neither format has a handy place for this, so a
copy is a small format of its own, with one Arrow stream a block. It is about as big as the Parquet
copies were: 54 MiB for 56 on text, and 79 for 90 on tokens.

Manifests from before have no `revision`, and keep their checksum. For a registered extension type
it is tried under both names.

## Cost

`benchmarks/data/blocks.py`, old and new side by side on a heavily loaded machine, with two
processes each:

| | Before | After |
| --- | --- | --- |
| Indexing | 5.6 s | 6.8 s |
| Rows a second on one core, 1 rank | 68,000 | 66,000 |
| The same, 8 ranks | 84,000 | 85,000 |

Other shapes, as the least CPU time of three runs:

| | Indexing, before | After |
| --- | --- | --- |
| 100,000 texts of 2 KB in one row group, copied | 1.30 s | 1.22 s |
| The same as an Arrow stream | 0.05 s | 0.11 s |
| 2 million rows of 20 integers | 0.18 s | 0.40 s |
| 50,000 rows of 100 short strings | 0.28 s | 0.40 s |

A bare reader of uncompressed Arrow fell from about 400,000 rows a second to 300,000. It now reads
a block a second time for its checksum. The first version, which decoded at most 4,096 rows at a
time and began every row group with 16, took 0.49 s on the integers and 0.58 s on the strings. A
group is now decoded at once where the footer shows that even the worst case is small.

## Checks

124 files by pyarrow, Polars, pandas, DuckDB and datasets, each indexed with the usual limits and
with tiny ones that force a copy, had the same fingerprints under pyarrow 18 to 25 and 27.

Of about 5,000 small files with one or two bytes changed before indexing, none was accepted and then
failed to read. Three made pyarrow abort while it parsed a footer, which is why it runs in a forked
process. Of 16,800 changed after indexing, each gave `DataError` or the right records.
