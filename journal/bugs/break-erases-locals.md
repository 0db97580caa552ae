# A `break` erased the variables of its function

**Found by.** The outside check, and an independent test of the change that caused it. It was in no
release.

**How it showed.** After a `break` inside `def main()`, the next use of a local raised
`UnboundLocalError`.

**Cause.** The job now ends inside a trace function. Its last search for unsaved objects reads
`f_locals` and empties that dict, and before 3.13 Python sets the frame's variables from it when the
trace function returns.

**Fix.** The dict is filled again before that return. Our tests had missed it, since none used a
local after its loop.

**Test.** `test_a_function_keeps_its_variables_after_a_break`, in
`tests/interface/test_loop_end.py`.

**Cost.** The frame's dict keeps those values alive until the function returns.
