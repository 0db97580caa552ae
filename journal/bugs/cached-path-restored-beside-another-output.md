# A job with another output gets the old output's cached path

Narrowed. **Found by** listing what the fix of [`cached-path-sends-fork-to-parents-folder`](cached-path-sends-fork-to-parents-folder.md) had left.

**How it shows.** A pass caches `path = OUT + '/model'`. A resume with another `OUT` gets the old path, with no error. So does a fork, if a test with `<` or `%` guards the assignment.

**Cause.** `made_texts.py` checks only forks, and only texts that the source may set once.

**Fix.** A checkpoint records which settings are parts of each text. If the new process has another value in such a place, the text is restored and may be read, but a write to it or below it exits 2 and names it. A fork may not delete it either.
In the same job, that holds only for an argument, a variable of the environment, a text in the source, or a text in files of settings that have changed since the path was made.

**Cost.** The refusal comes at the write, which may be after the loop. It also meets a job whose script for a cluster gives each launch another output.

**What is left.** A write by a subprocess or by native code other than PyTorch's and safetensors' is not heard.
In the same job, an output that is computed from a number in a file, or comes from a file that is no input, is not told from one that is named by the time or by chance. To refuse those would end a job at its first fault.

**An attempt that failed.** It refused each command of `os.system` or `subprocess` that names such a path, and was run with a fork and a resume of six programs.
It stopped two of the three that write there, and missed one that gives the path in the environment. But it also ended all three that only read, with `cp`, `tar` and `sha256sum`, which are right without it.
A command does not show whether it reads a path or writes it. No fix has been tried for native code, or for a number in a file.

**Test.** `tests/state/test_made_texts.py`, and an expected failure in `tests/open/test_misjudged_data.py`.
