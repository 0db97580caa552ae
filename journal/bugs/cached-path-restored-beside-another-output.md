# A job with another output gets the old output's cached path

Narrowed. **Found by** listing what the fix of [`cached-path-sends-fork-to-parents-folder`](cached-path-sends-fork-to-parents-folder.md) had left.

**How it shows.** A pass caches `path = OUT + '/model'`. A resume with another `OUT` gets the old path, with no error. So does a fork, if a test with `<` or `%` guards the assignment.

**Cause.** `made_texts.py` checks only forks, and only texts that the source may set once.

**Fix.** A checkpoint records which settings are parts of each text. If the new process has another value in such a place, the text is restored and may be read, but a write to it or below it exits 2 and names it. A fork may not delete it either.
In the same job, that holds only for an argument, a variable of the environment, a text in the source, or a text in files of settings that have changed since the path was made.

**Cost.** The refusal comes at the write, which may be after the loop. It also meets a job whose script for a cluster gives each launch another output.

**What is left.** A write by native code other than PyTorch's and safetensors' is not heard. Nor is one by a command that learns the path from a file or a pipe.
In the same job, an output that is computed from a number in a file, or comes from a file that is no input, is not told from one that is named by the time or by chance. To refuse those would end a job at its first fault.

**Commands.** A command does not show whether it reads a path or writes it, so none may be given such a path: in its words, as its folder, or in its environment.
A first attempt was dropped, since it missed the environment, and ended three programs that only read, with `cp`, `tar` and `sha256sum`. That price is now paid, since a refusal is loud and the write was not. A read in Python still works.

**An attempt that failed.** A design review refused every former path at the restore, which would cover native code too. It stopped forks that only read their parent's best model. No refusal is known that spares those.

**Weighed, and not built.** A job could note the former file's time of change, and fail if that moves. The file would be lost by then, and a parent that is still running would stop its fork.

**Test.** `tests/state/test_made_texts.py`, and an expected failure in `tests/open/test_misjudged_data.py`.
