# Hosts ran different copies of a late module that lay far from the program

**Found by** an independent test of the gaps that the journal and the manual had listed.

**How it showed.** `prepare` imported a module by a computed name, from a folder that the environment gave. Two hosts exited 0 with mixed sums.

**Cause.** A module that was first run after `join` went with the votes only if it lay with the program.

**Fix.** Every such module of the program's own does, unless it is far and the program wrote it. A preparer names a far one by its place under `sys.path`, which is the same on each host.

**Test.** `test_machines_whose_prepare_imports_different_copies_are_refused` in `tests/worker/test_as_launched.py`.

**Cost.** Votes name more modules.
