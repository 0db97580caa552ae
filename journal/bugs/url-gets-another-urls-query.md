# A URL was fetched with the query of an earlier one

**Found by** an independent test of the fix of `url-password-in-ledger`.

**How it showed.** A program loaded `corpus.json?split=val`, gave `corpus.json` to `join`, and trained on the
first.

**Cause.** That fix keeps a query in memory under the URL without it, and never forgot one.

**Fix.** Each URL that the program gives sets the query for its address, to nothing if it has none.

**Test.** `test_a_url_without_a_query_does_not_get_an_earlier_ones`, in `tests/stores/test_credentials.py`.

**Cost.** None.
