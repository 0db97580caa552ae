# A missing shard was not remarked on

**Found by** reading a report of an incomplete download of C4.

**How it showed.** With `c4-train.00003-of-00008.json.gz` absent, `index` said only "350 records in 7 files".

**Fix.** `data/discovery/series.py` finds gaps, and the summary names them. It is no refusal, since people download subsets.
A series with no total counts only if over half of its numbers are there, which leaves out ids. Each file belongs to the series of its last varying
number, or else files named by date would lack the 31st of February. A series that reaches its total may count from 0, as Pythia's does, or from 1.

**Test.** `tests/data/test_series.py`. It was written before the module that it imports, so it was not seen to fail by an assertion.
The case's own check rejected the first wording, "lacks 1 file: 3", though it lists that word: a group in its pattern lets only "7 of its 8" and "7 of the 8" match.
The line now gives both counts. It says "absent" since that check reads only its last match, and "missing" would be an empty one.
