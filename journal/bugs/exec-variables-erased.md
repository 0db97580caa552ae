# The search for carried data erased names that `exec` had made

**Found by.** An independent test of the Python interface.

**How it showed.** A function ran `exec("base = 0.5")`, and `eval("base")` in its loop raised
`NameError`, with no fault.

**Cause.** Before Python 3.13 such a name lives only in the frame's `f_locals`. The search cleared
that dict after reading it, so as not to keep values alive.

**Fix.** It removes only the function's real variables, which Python fills in again.

**Test.** `test_looking_disturbs_nothing`, with "a name that exec has made", in
`tests/state/test_carried.py`.

**Cost.** None.
