# A copy hid the module that Python would import

**Found by.** An independent test of the fixes to the loop's end and the program's files. It was in
no release.

**How it showed.** With `fast.py` beside a compiled `fast.*.so`, workers imported the first, and
Python the second.

**Cause.** The finder for moved modules also answered for every file that had only been copied at
the launch.

**Fix.** It answers for a copy only if the file has gone. Otherwise Python's own finder chooses.

**Test.** `test_a_copy_does_not_hide_what_python_would_import`, in
`tests/worker/test_as_launched.py`.

**Cost.** None.
