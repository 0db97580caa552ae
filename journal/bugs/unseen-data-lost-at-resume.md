# A resume loses data outside `state` that no search sees (fixed in part)

It is what the search for carried data leaves. `../outside-the-state.md` has that design.

**How it shows.** A program counts its passes in a `queue.SimpleQueue`, or in a file's offset, and changes the state at the tenth. Stopped at step 6
and resumed, it counts afresh, and exits 0 with another result.

**Cause.** The search samples the Python objects that the program's variables lead to. What C code or the kernel holds does not show there.

**Fixed in part.** The search now sees the four queues of `queue`, the iterators of dicts, sets, deques and texts, `repeat`, a reversed list, and the
iterators behind `map`, `filter`, `zip`, `enumerate` and those of `itertools`. A wrapper around the job's own loop is left to the rule for counters.
A queue counts only while the program has no other thread. Otherwise it may be the way to a writer, and chance decides what it holds.

**Cost.** A long job that carries one of these is now refused at a resume, as for a list.

**The attempt at files.** A sampler of `tell()`, for files that are not open for writing and for `StringIO`, was built and tried on seven programs:

| Program | Should be named | Was |
| --- | --- | --- |
| `readline()` in each pass | Yes | Yes |
| `next(file)`, after a header | Yes | No. That disables `tell()`, and the buffer moves once in 8 KiB |
| A log that is open for writing | No | No |
| A `seek` before each record | No | Yes |
| The offset is kept in `state` | No | Yes |
| `zipfile` reads members of the file | No | Yes |
| A `StringIO` that collects a log | No | Yes |

It would stop four correct programs to catch one of two wrong ones, so it was dropped. An offset does not show whether the next read depends on it.
Only a replay from step 0 rebuilds what no search sees, and `--recover origin` asks for that.

**Test.** `test_a_queue_that_no_other_thread_serves_is_named` and the table of `tests/state/test_carried.py`.
`test_data_that_no_search_sees_is_kept_or_refused_by_default`, in `tests/interface/test_carried_data.py`, is an expected failure for a file's offset.
