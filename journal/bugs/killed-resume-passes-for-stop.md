# A resume that was killed in its first second passed for a stop

**Found by** an independent test of [an earlier fix](03-shared-history-forgets-commits.md).

**How it showed.** A stopped job was resumed, committed some steps, and was killed before the next save. The shared
history still ended in the stop, so new machines took another world size, and ran those steps with other bits.

**Cause.** A run writes nothing to the folder until it has made progress, and the save came up to a second after that.

**Fix.** The first commit after a halt waits until the folder has the entries before it. By then the run has passed
every check, so a refused one still writes nothing. Saving at once after that commit would only have narrowed the gap.

**Test.** `test_the_folder_knows_of_a_resume_before_its_first_commit`, in `tests/launcher/test_shared_folder.py`.

**Cost.** One write in each resume's first step. If the folder fails or hangs, that step waits five seconds and then
goes on, since a bad checkpoint disk must not stop steps. The gap is then open until the folder is back.

**What is left** is shown by an expected failure in `tests/open/test_remainders.py`:
`test_a_resume_that_could_not_write_its_shared_history_does_not_pass_for_a_stop`.
