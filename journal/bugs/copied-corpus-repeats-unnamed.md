# A phase repeated a copied corpus with no remark

An independent test of records found it.

**Cause.** `overlaps` kept one file for each base name, and probed the first eight.

**Fix.** It probes the files whose paths end most alike, those of equal size first.
`tests/data/test_grown_corpus.py` shows it.

**Cost.** Up to ten keys for each file, in a job with phases.
