# A resume gave `zip(schedule(), steps)` the schedule's first item

**Found by** an independent test of carried data, as a lead.

**How it showed.** The first pass after a resume got the first item of a generator or a `cycle`, and nothing was named.

**Cause.** The `zip` takes that item before it waits for the step. The item could not be read, and so differed before the first pass. That made it pass for a cache of the step function's, which may be dropped.

**Fix.** It is read from the tuple that the `zip` is filling, and never counts as a cache.

**Test.** `tests/state/test_hidden_data.py`.

**Cost, and what is left.** That needs a `for` that unpacks the `zip` itself. Otherwise, as inside `enumerate`, or with `map`, the item is named as unsaved.
