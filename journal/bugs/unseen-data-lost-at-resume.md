# A resume loses data outside `state` that no search sees (open)

It is what the search for carried data leaves. `../outside-the-state.md` has that design.

**How it shows.** A program counts its passes in a `queue.SimpleQueue`, or in a file's offset, and changes the state at the tenth. Stopped at step 6
and resumed, it counts afresh, and exits 0 with another result.

**Cause.** The search samples the Python objects that the program's variables lead to. What C code or the kernel holds does not show there.

**Not fixed.** Such a program breaks the first rule. Only a replay from step 0 rebuilds what no search sees, and `--recover origin` asks for that.

**Test.** `test_data_that_no_search_sees_is_kept_or_refused_by_default`, in `tests/interface/test_carried_data.py`, is an expected failure.
