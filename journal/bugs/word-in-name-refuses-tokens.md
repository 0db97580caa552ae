# A word such as segment in one name had sound tokens refused

An independent test of records found it.

**Cause.** The word alone marked a column.

**Fix.** It counts only if the sizes fit a column, the name says nothing else, or it ends in offsets
or lengths. `tests/data/test_not_tokens.py` shows it.

**Cost.** A column with a longer name and an unrelated size now passes.
