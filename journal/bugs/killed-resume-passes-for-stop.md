# A resume that was killed in its first second passed for a stop

**Found by** an independent test of [an earlier fix](03-shared-history-forgets-commits.md).

**How it showed.** A stopped job was resumed, committed some steps, and was killed before the next save. The shared
history still ended in the stop, so new machines took another world size, and ran those steps with other bits.

**Cause.** A run writes nothing to the folder until it has made progress, and the save came up to a second after that.

**Fix.** The first commit after a halt waits until the folder has the entries before it. By then the run has passed
every check, so a refused one still writes nothing. Saving at once after that commit would only have narrowed the gap.

At first that commit waited five seconds for a folder that failed or hung, and then went on. A resume on a full disk
thus opened the gap again. If nothing can be written, no later run can learn of the resume, so one of the two must
give way. Refusing another world size after every stop would end the plain way to move a job. So a job without `slots`
now commits nothing until the folder knows: it waits 30 s, and then exits 1. With `slots`, steps that are run again
get the same bits, and the job goes on as before.

**Test.** `test_the_folder_knows_of_a_resume_before_its_first_commit` and
`test_without_slots_a_resume_commits_nothing_that_the_folder_would_deny`, in `tests/launcher/test_shared_folder.py`.

**Cost.** One write in each resume's first step. A job without `slots` cannot resume while its shared folder is full.
