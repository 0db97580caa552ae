# A logged exception finished the job

**Found by.** An independent test of the Python interface.

**How it showed.** A pass raised `OSError` between two updates, and the script's top level logged
it. The job "finished after 10 steps" of 40 with exit 0, and its last checkpoint held half an
update.

**Cause.** Python drops the loop's iterator for a `break` and an exception alike. Only an exception
that reached the top of the program counted as a failure.

**Fix.** The worker sees how the loop was left. Any exception but `sys.exit(0)` is kept, and raised
again when the `with` or the program ends, so the pass runs again. `../loop-end.md` has the design,
and the options that lost.

**Test.** `test_a_pass_whose_exception_is_caught_runs_again`, in `tests/interface/test_leaving.py`.
`tests/worker/test_departure.py` tries 60 shapes of loop and handler.

**Cost.** A program that stopped early by raising an exception of its own, and catching it outside
the loop, now fails with that exception. It must use `break` or `return`.
