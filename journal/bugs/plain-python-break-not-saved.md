# A `break` under plain `python` was not saved

**Found by.** An independent test of the Python interface.

**How it showed.** A script with no `with` left its loop by `break` and exited 0. The job read
`interrupted`, and `load_state` gave the untrained state.

**Cause.** A `break` ended the job only when the `with` ended, or when the launcher saw the program
return. This script had neither.

**Fix.** The job ends at the `break`. With no `with` and no launcher every pass is traced, since
nothing else sees the code of a `sys.exit`. Our first version forgot that code when the iterator was
dropped, and the test for `sys.exit(0)` caught it. `../loop-end.md` has the design, and the options
that lost.

**Test.** `test_plain_python_needs_no_with_to_end_a_job`, in `tests/interface/test_leaving.py`.

**Cost.** Pure Python in the passes of such a script took 5.6 ms in place of 1.5.
