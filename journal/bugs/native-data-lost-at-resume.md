# A hash, an XML tree and a database in memory lacked the earlier passes

**Found by** following leads of an independent test of carried data.

**How it showed.** Each pass updated a `hashlib.sha256`, added an element to an ElementTree, or put a row into SQLite's `:memory:`. A resume and a fork exited 0 with another digest, 86 and 75 bytes of XML for 141, and sums of 56 and 51 for 66.

**Cause.** These keep their data in native memory, so the search found no parts in them.

**Fix.** `parts/native.py` reads them. Elements and a database's pages are saved. A changed hash is named as unsaved, since nothing can set one. So is a changed database with an open transaction [that may be undone](scratch-sqlite-in-memory-refused.md), with a temporary or attached one beside it, or of over 16 MiB.

**Test.** `tests/state/test_native_data.py`.

**Cost.** A long job with such unsaved data exits 2 at its resume. Each search runs a `pragma` on each connection, and copies a small database in memory. Each checkpoint reads all elements: a loop of 12 steps beside 200,000 took 2.2 s, where it took 0.6.

**Attempts that failed.** With a mark for each element, that loop took 58 s beside 50,000. So only the first thousand have their own.
SQLite refused the restore while a cursor had an unfinished query. So the restore of a changed database ends such queries, and code after the loop would find no rows left in one from before it.

**What is left** belongs to [`unseen-data-lost-at-resume`](unseen-data-lost-at-resume.md): other libraries' objects of this kind, subclasses, another thread's connection, and temporary tables beside a file.
