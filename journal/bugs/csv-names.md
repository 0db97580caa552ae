# Some names broke `steps --csv`

**Found by.** An independent test of the data path and the guards.

**How it showed.** A key with a carriage return split the header, and a key `step` made a second
column of that name. Key `k` of group `g` hid the key `g/k`.

**Cause.** Python's writer quotes only the characters of its own line end, which was a line feed.
Nothing kept the names apart.

**Fix.** The header is quoted as for CR LF. A name that repeats an earlier one is numbered, wherever
the ledger's keys are read. One that a spreadsheet would run as a formula gets a `'` in front.

**Test.** `test_any_key_gets_a_column_of_its_own_in_the_csv` and
`test_names_that_are_spelled_alike_are_told_apart`, in `tests/postmortem/test_verdicts.py`.

**Cost.** A program that reads the column of a name which begins with `=`, `+`, `-` or `@` must add
the `'`.
