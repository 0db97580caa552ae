# The list of a program's own log handler begins empty

Open. **Found by** an independent test of carried data.

**How it shows.** A subclass of `logging.Handler` appends each record to its list. After a resume the list lacks the earlier ones, and the job exits 0.

**Cause.** A handler from before the loop has no parts for the search.

**Why it is open.** No fix has been tried.

**Test.** An expected failure in `tests/open/test_misjudged_data.py`.
