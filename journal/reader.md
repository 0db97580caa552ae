# The index and the reader

Figures here were taken on one core of a shared 32-core EPYC, whose load was between 3 and 75, so
compare them only within a table. The current ones are in [docs/data.md](../docs/data.md).

## Noticing a changed file

| Option | What goes against it |
| --- | --- |
| Size | Misses an edit of the same size |
| Size and time stamp | Refuses every copied corpus, and misses an edit that keeps the stamp |
| Hash a file on first use if its stamp differs | After a copy, each of 512 workers reads all 6.6 TB |
| Hash samples of the file | Misses most edits |
| **Size, and a checksum with each record** | 4 more bytes a record, and about 6% of a read's time |

So a program gets the bytes that were indexed or an error, and time stamps play no part. It also
lets every format whose records are byte ranges share one reader.

Flipping bytes of small files at random found a hole: 1 of 400 damaged Parquet files read back
differently with no error, because only column chunks were hashed and the footer says what they
mean. The footer is now hashed too, as are Arrow's types, and the same 400 give no such read.

One table serves a whole source. An index beside each file would double the opens.

## Reading

`python journal/experiments/reader_ways.py`, with 2 KB records in 16 files, the median of three runs:

| Records a second | Alone | Beside a busy Python thread | Resident memory |
| --- | --- | --- | --- |
| `os.pread` in Python | 180,000 | 36,000 | +8 MB |
| **Batches in C, without the GIL** | 244,000 | 67,000 | +1 MB |
| `mmap` | 332,000 | | +2,013 MB |

`mmap` is the fastest, and lost. Its pages count against the worker, a truncated file is a SIGBUS
and not a message, and a cold cache is met one fault at a time. The C loop first tries 64 reads with
`RWF_NOWAIT` and asks the kernel to start on each miss, so one thread keeps the disk's queue full.

A wrong guess: that C would be several times quicker than Python. Three quarters of the time is in
the kernel, mostly waiting for memory. Inside a job the first reader was 3.2 to 4.4 times Grain,
against a goal of 4. Two things were then tried, and kept:

- Reading 512 KB ahead and not 4 MB. The larger stretches left the core's cache, and with token
  windows the allocator gave them back each time, at 0.5 page faults a record. Six cases went from
  117,000-168,000 records a second to 152,000-217,000.
- Holding a table of up to 32 MB in memory. Its read was 1.3 of a record's 4.8 µs. This helps
  corpora of up to 2 million records, the benchmark's among them, and not the target.

Descriptors are not kept by recency. In a shuffle a file's last use says nothing about its next, so
the files with the most records stay open. They are moved above 1,024, or they would break
`select()` in the user's program.

## Checking JSON at 1 GB/s

A truncated or damaged line must be refused, so every line is parsed. On 2 KB documents:

| Step | GB/s |
| --- | --- |
| `json.loads` | 0.13 to 0.16 |
| msgspec, skipping the value | 0.8 to 1.1 |
| pysimdjson | 0.9 to 1.2 |
| `bytes.decode`, on text that is not all ASCII | 0.5 |
| Splitting lines in Python | 3.3 to 3.9 |

The best library used the whole budget before a byte was read, split or checksummed. So `_scan.h`
has a recogniser that builds nothing, and may only say "sound" or "not sure". Python's `json` gives
the verdict and the message on the rest, so NaN and deep nesting need no code of ours. A test
compares the two on 40,000 mangled lines. The whole index then ran at 1.27 GB/s.

It still misses the goal on short lines, on text that switches between ASCII and wide characters
every few bytes, and on files of tens of kilobytes, where Python's work for each file dominates.

## Resuming an index

Pieces are appended to the table in order, each with a log line that holds its inputs' key and its
hash. A later run keeps the longest start that still checks out. A file for each piece would survive
a change to an early file too, but needs the table's 51 GB twice over while they are joined.
