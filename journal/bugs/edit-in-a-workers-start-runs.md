# An edit during a worker's start was taken for the program's work

**Found by.** An independent test of the fixes to the loop's end and the program's files.

**How it showed.** A module that the loop imports late was edited while a replacement was starting.
All ranks ran the edit, and the job exited 0.

**Cause.** Any change between a worker's start and its `join` counted as made by a tool that the
program had run.

**Fix.** It counts so only in a machine's first start, and after the program's own code has run
another program. Otherwise the launch's copy is used.

**Test.** `test_an_edit_while_a_replacement_starts_is_not_the_programs_own`, in
`tests/worker/test_as_launched.py`.

**Cost.** An edit in that remaining window still counts from this launch, alike for all of the
machine's workers.
