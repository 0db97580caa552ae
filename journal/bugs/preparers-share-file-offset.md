# Preparers moved each other's place in the program's open files

**Found by.** an independent test of the Python interface.

**How it showed.** With a file opened at the start and `seek` and `read` in `prepare`, about 140,000
of 200,000 records were wrong, with exit 0.

**Cause.** Forked processes share the position of each open file.

**Fix.** The worker notes the position of every file that is open for reading. Each preparer opens
those files again through `/proc/self/fd`, under the same numbers and at those positions. If it may
not, reads of that file fail. Files that are open only for writing stay shared, so that logs do not
overwrite each other.

**Test.** `test_each_process_has_its_own_place_in_an_open_file`, in
`tests/interface/test_prepare_beside_the_program.py`.

**Cost.** It first broke logs: see `preparers-overwrite-log`.

**Elsewhere.** Two preparers could also get each other's answers over a connection from before the
loop. A socket cannot be opened again, so with several preparers each inherited TCP connection looks
closed in them. A client then connects anew, or raises. Unix sockets stay shared, since queues and
loggers rely on that. The test is `test_two_processes_never_talk_over_one_connection`.
With a urllib3 pool that had been used once before the loop, d97963f gave 23 wrong answers of 400
with exit 0, and this gave none, in one run each.
