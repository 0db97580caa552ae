# A mixture of a corpus and its grown successor got no remark

**Found by** an independent test of records, as a lead.

**How it showed.** `index --mix` joined the two with no word, though the older records are in both.

**Cause.** Sources were compared only with those of earlier phases.

**Fix.** `index --mix` and `verify` also compare the sources of one mixture. A job's start does not, since that takes
up to 16 reads of indexes for each source.

**Test.** `test_a_mixture_of_a_corpus_and_its_successor` in `tests/data/test_grown_corpus.py`.

**Cost.** Those reads, in the two commands.
