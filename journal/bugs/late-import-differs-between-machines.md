# Machines ran different copies of a module that was imported late

**Found by.** An independent test of the bugs that the journal and the manual had listed.

**How it showed.** One of two hosts had a stale `targets.py`, which the loop's function imported.
The job summed both versions and exited 0.

**Cause.** Only the modules that had been imported by `join` were compared.

**Fix.** The digests at `join` cover every module that the script can be seen to import. Those that
it imports later by a computed name go with each vote. `../one-program.md` has the design.

**Test.** `test_machines_with_different_copies_of_a_late_module_are_refused`, in
`tests/worker/test_as_launched.py`.

**Cost.** Machines are refused for a module that differs even if the import is never reached. A
module that only `prepare` imports, by a computed name, is still not compared.
