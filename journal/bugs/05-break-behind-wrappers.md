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

## A `while` that reached too far

A `while True` that was followed by `if not (x == 1 and y):` took that line for its own, since the line's first instruction lies
further right than the body. In a real job under `exec`, a change in that statement reached the last checkpoint.

Columns were a guess, and are gone. The control-flow graph alone cannot replace them: in a `while True` with one `break`, the code
before the `break` and the code after the loop are one straight run. So `cycles.py` now finds two bounds, each from facts.

| Fact | Shows |
| --- | --- |
| A line is in the cycle, or before one that is, or within a statement that begins there | It is in the loop |
| It can be reached round the loop's head, or from the failed test or the spent iterator | It is not. If the loop can end in that way, the next statement is always among these, and the bound is exact |
| Python 3.11 gives the header the span of the whole statement | Both |
| Code lies in the source's order, and the jump that closes the loop lies after the whole body. Handlers, and copies of exits of up to four instructions, are out of order | Both |

If lines are left between the bounds, the state is digested when the first is reached. If it has changed by the time that the loop is surely
left, the job exits 2 and saves nothing.

Against the syntax tree, for the loops that can repeat in the standard library's top folder, and in 5,000 random functions:

| Loops | 3.11, library | 3.11, random | 3.13, library | 3.13, random |
| --- | --- | --- | --- | --- |
| Exact | 1,760 | 6,638 | 1,616 | 6,421 |
| With lines in doubt | 0 | 0 | 28 | 217 |
| Short of a handler that cannot run, as after `try: pass` | 0 | 18 | 0 | 18 |

None reaches too far, and no other ends early by more than a bare `break`. Wrong guesses on the way: that all after the closing jump
is outside, though the compiler's own jumps there have the line of the `break`; and that every backward jump closes a loop, though a dead handler has one too.

A `while` whose body always breaks has no cycle. Its code is that of an `if`, so its pass ends as one after a bare `next` does.

**Cost.** From Python 3.12 on, a `while True` with no source whose body ends in a bare `break` has no closing jump. A change to the state
between its last `continue` and that `break` used to be saved, rightly, and is now refused.

**Tests.** `test_a_change_just_after_a_while_with_no_source_is_never_saved`, which fails on 0.4.0, and the random programs of
`tests/worker/test_cycles.py`, on Python 3.11 and 3.13.
