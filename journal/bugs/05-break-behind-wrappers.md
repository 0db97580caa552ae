# A `break` behind a held wrapper was seen late

**Found by.** An independent test of the bugs that the journal and the manual had listed.

**How it showed.** With `bar = Bar(enumerate(loop))`, the loop left a weight of 957.57, and the last
checkpoint had the 1000.0 to which the program rounded it afterwards.

**Cause.** A `break` was seen only by the drop of the iterator, and the variable kept that alive.

**Fix.** If the drop is not sure to come, each pass is traced, and the job ends when the program's
frame leaves its `for` or `while`. `../loop-end.md` has the design, and the options that lost.

**Test.** `test_the_job_ends_where_the_program_leaves_its_loop` and
`test_a_loop_that_asks_for_no_more_steps_ends_there`, in `tests/interface/test_leaving.py`.

**Cost.** In a traced pass, pure Python took 5.6 ms in place of 1.5, and an AdamW step 2.0 ms in
place of 1.7. Two loops in a row over one held iterator are now refused, like any second loop.
`leaving-seen-late.md` has the fix for a debugger's or a coverage tool's trace function.

**What is left (open).** A held loop whose source cannot be read, since its lines are then unknown. In `exec`, the last checkpoint held
106 where 6 is right. No fix has been tried. It has an expected failure in `tests/open/test_remainders.py`.
