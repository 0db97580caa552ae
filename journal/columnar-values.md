# What a Parquet or Arrow value becomes

## Problem

Records were pyarrow's `as_py`, which `index` never called. So it accepted files on which every
worker raised: a timestamp with nanoseconds where pandas is absent, or DuckDB's `infinity` date. And
where `as_py` worked, its result depended on the machine. It gives `pandas.Timestamp` if pandas is
installed, and lets a registered extension type give what it likes.

## Times

| Option | What goes against it |
| --- | --- |
| Call `as_py` on every row in `index`, and refuse | Refuses sound files, and the worker's machine may differ |
| Round to microseconds | Changes data without a word |
| NumPy's types for every column of nanoseconds | pandas has long written such columns, mostly with whole microseconds, and `.year` would break on all of them |
| **`datetime`'s types where they are exact, and NumPy's otherwise** | A column can hold both types |

The last never fails and loses nothing, and it equals `as_py` wherever that works without pandas. So
what can go wrong is known from the type alone, and `index` refuses just that: a zone that the
machine does not know, a struct with two fields of one name, and two old interval types.

An extension type gives its stored value, as it does in a program that has not registered it. One
thing remains out of reach: pyarrow calls a registered type's own code when it reads a schema.
pandas's raises on a `pandas.cut` column that pandas itself saved as Feather.

## Partition folders

`lang=en/` folders hold a column that is in no file, and it was dropped. The manifest now stores
each file's values, so that a worker parses no path. They are typed by pyarrow's rule, and a test
compares the two. The rule is written out here because `pyarrow.dataset` opens a file to find a
schema, and the process that plans an index must not be the one that a damaged file can crash.

## Byte order and Feather 1

Only pyarrow's reader of whole streams swaps bytes. Reading one batch by its offset gave -129 for
2147483647, or crashed. A big-endian stream is now copied through that reader. Feather 1 is another
format under the same ending, and is refused by name.

## The lowest pyarrow

| pyarrow | On files by five libraries |
| --- | --- |
| 17 | Cannot cast string views or copy a batch, so the tests fail |
| 18 to 20 | The same fingerprints as 27, but other records for 27 of 124 files: those with half floats or Parquet's UUIDs |
| **21** to 25 | The same fingerprints and records as 27 |

Older versions also refuse a few files that 27 reads: Parquet with a null among lists of fixed size
(up to at least 25), and Parquet's variants (21). The message names the version.

Under 27, each record equalled what the writing library or pyarrow read back. These were refused:
Polars's 128-bit integers, which pyarrow cannot read, DuckDB's time `24:00:00`, which Arrow does not
allow, and compressed Arrow with version 4 metadata, on which pyarrow's own reader crashed.
