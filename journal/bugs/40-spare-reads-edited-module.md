# An edit stopped the job when a spare was called on

**Found by.** An independent test of the bugs that the journal and the manual had listed.

**How it showed.** A comment was added to a module, and a member was killed. The job failed, since
the machines "run different versions".

**Cause.** A spare read modules only when it was called on.

**Fix.** It copies them at its launch. `../one-program.md` has the design.

**Test.** `test_a_lone_spare_runs_the_files_of_its_launch`, in `tests/worker/test_as_launched.py`.

**Cost.** None. An edit still stops the job, by name, if a spare could not foresee the module: one
with a computed name, or in a far folder that the program adds to `sys.path`.
