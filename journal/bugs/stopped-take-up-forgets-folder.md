# A `--dir` that was stopped during a take-up forgot the shared folder

**Found by** an independent test of suspected bugs in storage and the guards.

**How it showed.** SIGTERM came while new coordinators copied a history of 3,090 steps. Their ledger had
2,045, and a resume without the option ran the rest again as new.

**Cause.** The folder was remembered only once a leader had answered, so that a mistyped one would not stick.

**Fix.** A `--dir` that holds nothing yet remembers the folder before its coordinators start, and forgets it
again if they refuse it. The views that name the folder would not be enough: the copied part of a fork's
history names its parent's, and that of an earlier release names none.

**Test.** `test_a_folder_knows_the_shared_one_before_it_has_any_of_its_history` and
`test_a_folder_that_was_in_use_is_not_remembered`, in `tests/launcher/test_shared_folder.py`.

**Cost.** A new `--dir` that is interrupted before a mistaken folder is refused remembers it, until another is given.
