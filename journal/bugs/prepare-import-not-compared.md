# Machines run different copies of a module that only `prepare` imports

This bug is open. It was noted as a limit of a fix, and then reproduced on real processes.

## How it showed

Two hosts had different copies of `rates.py`, which only `prepare` imported, by a computed name.
Both exited 0, where the job should be refused.

## The cause

No reading of the script finds a computed name. A worker sends the digests of such imports with its
votes, but this import happens in a preparer, which is another process.

## The test

`test_machines_whose_prepare_imports_different_copies_are_refused` in `tests/open/test_gaps.py`.
