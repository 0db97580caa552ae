# Plain `python` gave other bits than `samestep run`

**Found by.** An independent test of the bugs that the journal and the manual had listed.

**How it showed.** A script that normalized its data before `join`, and one that numbered words in a
set's order, each had another digest under `python`.

**Cause.** Threads were limited only at `join`, and the hash seed not at all.

**Fix.** The interpreter starts again with a worker's variables. If the script itself calls
`samestep.join`, that happens at `import samestep`, when little has run. Otherwise it happens at
`join`, with a line that says so. Doing it at every import would give one thread to scripts that
only read a model.

**Test.** `test_plain_python_has_a_workers_hash_seed_and_threads_from_the_start`, in
`tests/worker/test_as_launched.py`.

**Cost.** What precedes that import, or that `join`, runs twice. Work before `join` has one thread.
The bug remains in a notebook, under a debugger, and for a script that a second start could harm.
docs/cli.md lists those, and the files restart-*.md here say why.
