# Machines ran different copies of a module that only `prepare` imports

**Found by.** It was noted as a limit of a fix, and then reproduced on real processes.

**How it showed.** Two hosts had different copies of `rates.py`, which only `prepare` imported, by a
computed name. Both exited 0, where the job should be refused.

**Cause.** No reading of the script finds a computed name. A worker sends the digests of such imports
with its votes, but this import happens in a preparer, which is another process.

**Fix.** Any fork of a worker notes such a digest in the machine's log of sources, before the module
runs, and each vote has those too. They are named by path, since preparers that load two files under
one module name may do so in either order.

**Test.** `test_machines_whose_prepare_imports_different_copies_are_refused`, in
`tests/worker/test_as_launched.py`.

**Cost.** Two system calls for each vote.
