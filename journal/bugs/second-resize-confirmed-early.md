# Of two resizes at once, the second was confirmed before the ledger had it

**Found by** an independent test of the operator's tools, by reading, and then reproduced with the leader's entries held back.

**How it showed.** Both clients were answered when the first entry was committed. A new leader at that moment would have lost the second.
The repeats that a client sends while it waits were appended too, and could undo the later request.

**Cause.** Any `Resize` entry answered all who waited.

**Fix.** Each entry answers the one request that it was made for, and the repeats of a waiting request are dropped.

**Test.** `test_each_resize_is_confirmed_by_its_own_entry`, in `tests/launcher/test_requests.py`.

**Cost.** None.
