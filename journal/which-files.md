# Which files are the corpus

## Problem

Version 0.2.0 took every file with a known ending, less a list of names such as `README` and
`state.json`. The promise that each record is used exactly once then held for the wrong records.

To see how often, we wrote 46 small folders with `datasets` 5.3, `deltalake` 1.8, `pyiceberg`,
`pylance`, pyarrow, DuckDB, polars, pandas, Dask and `webdataset`. For each we noted the number of
records that its library gives or was given, or that only a stop is right. We added the dataset
cards and a few stray files by hand. The folders were chosen to be awkward, so the shares say nothing
about ordinary use.

| | Right | Exit 0 with other records | Refused, though readable |
| --- | --- | --- | --- |
| 0.2.0 | 17 | 21 | 8 |
| Now | 46 | 0 | 0 |

A dataset that had been saved twice gave 27 records for 7. A Delta table after a restore gave 7 for
5. Five of pandas' six `to_json` layouts gave one record. Folders that the writers of Mosaic
Streaming and LitData made later are refused by name. Hudi, Paimon and Spark were not run: their
marker files are from our knowledge of those layouts, and the tests make them by hand.

## Options

| Option | What goes against it |
| --- | --- |
| Add names to the list, and warn | Each library leaves other names, and a stale shard has the name of a live one. Nobody reads a warning from a command that succeeds |
| Demand `--include` for any folder that is not flat | Nested shards are the commonest large corpus. And `--include '*.parquet'`, which a user would then type, takes the deleted files and the test split all the same |
| Ask each library for its files | It brings `datasets` and `deltalake` into a package that has few dependencies, and `index` forks, which is unsafe once a library has started threads |
| **Read the metadata where there is some. Elsewhere, stop on signs of more than one corpus** | Our own code must follow each layout, so it follows few and refuses the others by name |

Only the last was built. The Delta reader is about 110 lines because it refuses whatever makes a
table more than a list of files. The rule of `pyarrow.dataset` for names that start with `_` is one
expression, so it is repeated and a test compares the two. That lets `--include` and links work as
they do in other formats.

A pattern does not switch the checks off. One folder with one pattern is one *choice*, and the files
of a choice must belong together. So `--include '*.jsonl'` still stops at `train` beside `test`, and
`--include 'train*' --include 'test*'` joins them. This needs no `--force`, which would end up in
scripts and switch off every check at once.

Given a train and a test split, `index` could take the first. It stops instead, since the same folder
is also indexed for evaluation. The message holds a pattern that was tried against the listing.

## Names that mean a split, and files that are copies

`experiments/discovery_rules.py` treats each of the 101 folders of Python's library as a corpus of
titled text files.

| Rule | Folders stopped |
| --- | --- |
| Any name with a held-out word beside one without, much as `datasets` matches them | 28 |
| Any two files with equal content | 1 |
| The rules that were chosen | 6 |

Among text files a word counts only if it is the whole name, or if another name differs in that word
alone, or if every name has such a word. All six stops are in Python's own tests. At first that rule
served every format, and let `eval_set.jsonl` join the shards beside it. Other formats hold shards
and not titled documents, so there any such word now counts.

Stopping at any equal content is rarely wrong in that table, but it would refuse the project's own
example corpus, which has two pairs of equal files. Small files now count as copies only if their
names agree too. Sizes are compared first and then 4 KiB from the middle, so a corpus with no copies
is not read twice. The first version compared only neighbours among the files with equal samples,
and a test showed that a near copy between two true copies hid them. Those files are now hashed.

A link could be counted once in place of a stop. But two revisions in the hub's cache share some files
and not others, so that would give a blend of both.

## JSON

A whole document on one line is valid JSON Lines, and a folder of one-line files may really be one
record a file. A `.json` file with one line is refused if it is an array, or if its largest field is
an array or object, unless other files show that records look like that.

Scores beside documents, as in Dolma, share `id` and often `source` with them, so asking for a common
field finds nothing. Asking for equal fields refuses optional ones. Two files differ in kind if each
lacks the other's largest field. A file with a subset of the fields passes.

Counting every `.json` file that holds objects as data was a mistake: a list of the shards then
stopped an index that had been right before. It must now have the shards' main field.

## Cost

`benchmarks/data/indexing.py`'s 48,000 files of 42 KB, in GB a second, on a machine with a load
average near 70. Both versions give the same fingerprint. The second row includes the other changes
to indexing that were made at the time, such as the checks on the table's entries.

| | Warm, 1 core | Warm, 4 cores | Cold, 4 cores |
| --- | --- | --- | --- |
| 0.2.0 | 0.40 | 0.74 | 0.26 |
| Now | 0.19 | 0.37 | 0.12 |

That is a few seconds more for that many files, whatever their size. It goes to taking names apart,
one more `stat`, and one more opening of each JSON file. Reading the first lines during the scan would
save the opening, but a wrong folder would then be refused only after it had been read whole.

## What cannot be seen

Two versions with different content and neutral names look like two parts of a corpus, and so does a
file that is the others joined. The summary counts records by folder for that reason. CSV that is
named `.txt` is text.
