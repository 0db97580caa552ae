# Plain `python` can keep its own hash seed

This bug is open. It was noted as a limit of a fix, and then reproduced on real processes.

## How it showed

A script trained with Python's random hash seed in three cases: run by `exec`, as a notebook runs a
cell; under `pdb` with a breakpoint; and with a pipe on stdin and a statement before `import
samestep`. The order of a set of strings then differs from a worker's. The test does not check the
number of threads, which is set in the same way.

## The cause

The seed is fixed when Python starts, so samestep starts the script again. It does not where there
is no script, a debugger is tracing, or the script may have read from a pipe.

## The test

`test_plain_python_has_a_workers_hash_seed_however_it_is_started` in `tests/open/test_gaps.py`.

## What was tried

Setting `_Py_HashSecret` to zero in the running interpreter, through `ctypes`, made the very next
`import` fail with `KeyError: 'fullname'`. Each string keeps its hash, and each dict is laid out by
those, so a new string no longer finds an equal old one. The seed cannot change without a new process.

A new process would lose a notebook's cells, a debugger's session, or input that has been read: see
the files `restart-*.md`. Refusing all such runs would stop every program in a notebook, though only
one that depends on the order of a set of strings is affected, and nothing shows which those are.
