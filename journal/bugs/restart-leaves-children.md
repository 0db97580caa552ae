# Plain `python` left processes behind when it started again

**Found by.** An independent test of the fixes to the loop's end and the program's files. It was in
no release.

**How it showed.** A script had a process pool when another module called `join`. The pool outlived
the job, so `python train.py | tee log` never ended.

**Cause.** `execve` keeps a process's children.

**Fix.** A script that has a child is not started again. Killing the children was tried first, and
failed: see restart-kills-tee.md.

**Test.** `test_plain_python_leaves_no_processes_of_a_first_start`, in
`tests/worker/test_as_launched.py`.

**Cost.** Such a script keeps Python's own hash seed, and all threads until `join`.
