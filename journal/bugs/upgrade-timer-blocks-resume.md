# A timer kept a long run of 0.3.0 from resuming, for good

**Found by** an independent test of upgrades.

**How it showed.** The loop had `t0 = time.time()`. After the upgrade every resume exited 2 and named `t0`, even
after one with `--recover lossy`.

**Cause.** 0.3.0 recorded the names of carried data without marking the harmless ones, and a name was never taken back.

**Fix.** `join` lists the harmless variables of the running code in `Start.harmless`. A name that only an old
version has given does not count if it is in that list. The leader learns the list only once workers have started, so
the first resume of an old run is judged then, before any worker is admitted. A loop that later reports the name as harmless clears it too.

**Test.** `tests/protocol/test_old_timers.py`, and `test_join_records_which_of_the_loops_variables_are_harmless`.

**Cost.** `Start` has one more field, and `join` parses the running functions. Attributes, the count of `enumerate`,
and the variables of a function that is called only after `join` are not in the list. They need `--recover lossy` once.

Where that first resume is refused, the log has by then said that the job goes on without the data.

**Other ways.** Ignoring all old names would let a schedule that is counted outside `state` end in another model.
Letting any later mark clear a name would also clear one that another rank needs.
