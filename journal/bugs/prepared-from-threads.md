# Threads got each other's prepared values and records

**Found by.** an independent test of the Python interface.

**How it showed.** On Python 3.13, 24 to 36 of 80 parts had another part's `prepared`, with exit 0.

**Cause.** `Preparers` matched answers to requests by order, and `Feed` replaced its stretch, with
no lock. Python 3.11's `cached_property` had happened to hold one.

**Fix.** Both classes hold a lock of their own.

**Test.** `test_each_thread_gets_its_own_parts_value`, in
`tests/interface/test_prepare_beside_the_program.py`. And `test_threads_get_their_own_records`, in
`tests/data/test_second_source.py`. They call the classes directly, so they do not depend on the
version of Python.

**Cost.** Threads wait for one another's reads, as they did on 3.11.
