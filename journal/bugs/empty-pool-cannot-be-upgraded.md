# A pool of 0.5.0 that had lost all its machines could not be upgraded

**Found by** an independent test of the operator's tools.

**How it showed.** Each new machine exited 2 with "stop the job first", and no machine was left to take a stop.

**Cause.** A set of coordinators with another protocol was refused at the first look, before it could count as gone.

**Fix.** It is refused only once its sign in the folder changes. One that stays still for three time-outs is replaced like any other.

**Test.** `tests/launcher/test_pool_upgrades.py`.

**Cost.** The refusal comes a few seconds later. One machine with a newer release upgrades an empty pool unasked.
