# A change after a wrapped loop can be saved

This bug is open. It was noted as a limit of a fix, and then reproduced on real processes.

## How it showed

A variable held a generator around the loop. The program left it after 6 steps, and then added 100
to `state` inside the `with`. The last checkpoint held 106 where 6 is right, both with a trace
function set, as debuggers set one, and when `any` drove the loop. With a plain `for` and no trace
function it held 6.

## The cause

`Departure` finds the loop's end by tracing. It leaves another tool's trace function alone. And when
a call that drives the loop returns, it cannot know that no other will ask for a step. The end is
then seen only where the `with` ends.

## The test

`test_a_change_after_a_wrapped_loop_is_left_is_not_saved` in `tests/open/test_gaps.py`.
