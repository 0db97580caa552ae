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

## Where the source cannot be read

In `exec`, the last checkpoint still held 106 where 6 is right, since the loop's lines were unknown. `leaving/cycles.py` now finds
them from the code's jumps: a loop reaches down to the first line that can run without its body. `while True` has no such line, so its columns decide.

It was meant to replace the syntax tree. Both were run on every loop in the standard library's top folder:

| Same lines, of those that can repeat | Python 3.11 | Python 3.13 |
| --- | --- | --- |
| `for` | 1,341 of 1,341 | 1,269 of 1,269 |
| `while` with a test | 254 of 255 | 247 of 249 |
| `while True` | 157 of 161 | 122 of 130 |

Nine more on 3.11 and six on 3.13 were not found, and those that we read have no cycle. The others that differ reach too far, so a change in the
next statement or so would still be saved, as all were before. None ends early, which would lose a change before the `break`. One did, until the
indentation was bounded by the column of the `while`. So the source is still read where it is at hand. The positions of `FOR_ITER` alone
would not do: they span the statement in 3.11, but only its iterable in 3.13.

At a prompt, the next statement may take more steps from the same iterator. Ending the job at the first one's end would break that, so
the state is digested there, and a later change with no further step exits 2.

**Tests.** `test_a_held_loop_with_no_source_ends_where_it_is_left` and the test after it, and `tests/worker/test_cycles.py`.

**What is left (open).** The `while` loops that reach too far, such as a `while True` that is followed by `if not (x == 1 and y):`. The expected failure in
`tests/open/test_remainders.py` shows the lines that are found. No job was run with such a loop.
