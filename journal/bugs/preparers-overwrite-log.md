# Preparers wrote over the worker's lines in a file opened with `w+`

**Found by.** an independent test of the fix of `preparers-share-file-offset`, which had caused it.
No release had it.

**How it showed.** A log kept 200 of 400 lines, with exit 0.

**Cause.** Each process got its own position in every file that was readable, and then wrote there.

**Fix.** A read-write file that is empty when the loop begins is an output, and stays shared. One
with content is opened again only for reading, unless it appends.

**Test.** `test_no_process_writes_over_anothers_lines`, in
`tests/interface/test_prepare_beside_the_program.py`.

**Cost.** `prepare` now raises if it writes to an `r+` or `w+` file that had content. Opening it
with `a+` works.
