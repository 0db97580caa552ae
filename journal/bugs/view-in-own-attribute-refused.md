# A tensor that keeps a view of itself cannot be saved (open)

**Found by** an independent test of views.

**How it shows.** A pass makes a tensor, and sets `x.head = x[:3]`. A long job's resume exits 2, and names it. So does one with a view of a masked array's `data`.

**Cause.** It was not traced.

**Why it is open.** No fix was tried.

**Test.** An expected failure in `tests/open/test_detached_views.py`. The masked array has none.
