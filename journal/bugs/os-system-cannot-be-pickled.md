# `pool.map(os.system, commands)` crashed in a worker

**Found by** an independent test of the fix of `any-subprocess-forbids-edits`.

**How it showed.** Pickle refused the function, as "not the same object as posix.system".

**Cause.** That fix wraps `os.system`, and the wrapper named the module in which the original lies.

**Fix.** A wrapper names the module that it is put in.

**Test.** `test_a_function_that_the_worker_watches_can_be_pickled`, in `tests/interface/test_odd_programs.py`.

**Cost.** None.
