# Plain `python` can keep its own hash seed (a limit)

**What remains is a limit of the contract, and is not fixed.** Python fixes the seed before samestep is imported. The run is a true one, and any mixing of two orders is refused. [The manual](../../docs/cli.md#with-no-launcher) states it, and its test stays.

It was noted as a limit of a fix, and then reproduced on real processes.

## How it showed

A script trained with Python's random hash seed in three cases: run by `exec`, as a notebook runs a
cell; under `pdb` with a breakpoint; and with a pipe on stdin and a statement before `import
samestep`. The order of a set of strings then differs from a worker's. The test does not check the
number of threads, which is set in the same way.

## The cause

The seed is fixed when Python starts, so samestep starts the script again. It does not where there
is no script, a debugger is tracing, or the script may have read from a pipe.

## What was tried

Setting `_Py_HashSecret` to zero in the running interpreter, through `ctypes`, made the very next
`import` fail with `KeyError: 'fullname'`. Each string keeps its hash, and each dict is laid out by
those, so a new string no longer finds an equal old one. The seed cannot change without a new process.

A new process would lose a notebook's cells, a debugger's session, or input that has been read: see
the files `restart-*.md`. Refusing all such runs would stop every program in a notebook, though only
one that depends on the order of a set of strings is affected, and nothing shows which those are.

## The fix

The harm is a history that changes its order halfway: a vocabulary from `set(words)` gets other numbers at a resume, and the
model is one that no unbroken run gives. The same could happen under a launcher, to a job that began with `PYTHONHASHSEED=5` and was
resumed without it.

So the ledger records the hash seed, or a mark of the one that Python drew. A worker with another is refused by name before it is
admitted, which covers a resume, a replay and a fork's first run. Ranks with different seeds are refused too. Runs of 0.4.0 have no record, and
are not checked.

A user may state that the order does not matter, with Python's own word: `PYTHONHASHSEED=random`. A running notebook can say
that too. A number in `os.environ` states nothing, since many scripts set one there in the belief that it has an effect. Nor can
`PYTHONHASHSEED=0` be the statement, since every worker has that by default.

## What cannot be mended

The first, unbroken run of such a process is one true run of its program, but it may have another digest than `samestep run` gives.
No fix is possible for that. The seed cannot change, as shown above. No other process can take it over, since Python draws 24 bytes, and the
variable has room for four. And whether the order matters cannot be seen: iterating a set calls no hook, and
`list(set(words))` may have run in a cell before samestep was imported.

To refuse these starts at `join` would stop every notebook, every debugger and every script with a pipe for its input, of which
nearly all are right. So `join` says what is missing and how to set it, now also in a notebook or a debugger, and the README lists
the limit.

## The tests

`tests/worker/test_hash_seed.py`. Its five fail on 0.4.0. The limit keeps
`test_plain_python_has_a_workers_hash_seed_however_it_is_started`, in `tests/open/test_gaps.py`.

## An independent attempt to refute that

**Verdict: the limit stands, but for one argument.** Another process can take a drawn seed over. One Python printed the 24 bytes of `_Py_HashSecret`, and a second, with a preloaded
`getrandom` that returned them, had the same secret and the same order for a set of ten strings. So a notebook's job could be resumed by a launcher, where it is now refused.
That was not built. It would not give the first run the digest of `samestep run`, and no way to do so was found. That run is a true one, and whatever would mix two orders is refused.
