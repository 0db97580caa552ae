# Plain `python` left processes behind when it started again

**Found by.** An independent test of the fixes to the loop's end and the program's files. It was in
no release.

**How it showed.** A script had a process pool when another module called `join`. The pool outlived
the job, so `python train.py | tee log` never ended.

**Cause.** `execve` keeps a process's children.

**Fix.** `multiprocessing`'s children, and any that were started since `import samestep`, are killed
first. Older ones may be the shell's.

**Test.** `test_plain_python_ends_the_processes_of_its_first_start`, in
`tests/worker/test_as_launched.py`.

**Cost.** A `subprocess` that was started before `import samestep` is left running.
