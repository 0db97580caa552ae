# A take-up that was cut in its last page could lose its marker

**Found by** reading. It was shown on the leader's code with a ledger that loses its leader after each block, and not on real processes.

**How it showed.** If a block ended just at the history's last entry, the `TakeUp` went in a block of its own. A leader that was lost between the two left
a ledger that was level with the folder and had no marker, so a job without `slots` could go on at another world size.

**Fix.** The last entry and the marker are appended by themselves, and so share a block.

**Test.** `tests/coordinator/test_take_up.py`.

**Cost.** One more append. A last entry of over 256 KiB still fills a block alone.
