# Windows across files

Windows used to be cut from each file alone, and the tokens after its last whole window were in no
record. The manual said so, but nothing said how much that was. The example corpus has 12,118,641
tokens in 734 files:

| `--window` | Records before | Tokens unused | Files with no record | Records now | Tokens unused |
| --- | --- | --- | --- | --- | --- |
| 2,049 | 5,552 | 6.1% | 178 | 5,914 | 855 |
| 8,193 | 1,171 | 20.8% | 374 | 1,479 | 1,194 |

The loss is not random either: it is every short file, and the end of every long one.

## Options

Only the last was built.

| Option | What goes against it |
| --- | --- |
| Pad or shorten a file's last window | Padding needs a token that we do not know. A short one breaks the single array that `part.records` is |
| Copy the windows that cross an end into the index's folder | With small files that is a second corpus, and an edit of the original goes unseen |
| A second kind of entry that lists a window's parts | Entries would no longer have one size, on which finding one by its id depends |
| **An ordinary entry whose length reaches past its file's end** | The reader must know where the next file's tokens start |

So the manifest lists the size of each file's header, and the table is as it was. The reader already
compared each entry with its file's size, so a batch with no such window takes the old path.

A window that crosses an end is read in parts and joined in Python. In the example corpus, where
about one window in ten crosses at 2,049, a warm fetch went from 2.7 to 4.1 µs a window, and at
8,193 from 6.4 to 8.3 (medians of three, on a loaded machine). Corpora of large files have too few
such windows for it to show, so this was not moved into C.

## What follows from it

- A file's entries depend on the sizes of all files before it, and on the first tokens of those
  after it. So an interrupted index resumes only if no file has changed.
- One checksum covers a whole window. If it fails, the message can only name a range of files.
- A manifest with no list of headers has the old windows, so it keeps its records. Indexing the same
  corpus again gives other records and another fingerprint, unless the old windows already met end
  to end, as in a single file.
