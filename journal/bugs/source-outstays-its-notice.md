# A leaver that was a view's source stayed past its notice

**Found by** reading [the waits](../waits.md).

**How it showed.** A machine with notice was to give a state or pieces to an heir that never took them. Only that step's deadlines let it go, so `drain` did not return.

**Options.** A design review proposed that it go when its notice ends, source or not. But SIGTERM is taken to leave 30 s, where the project's own manifest grants 180, and `drain --within 0` leaves none.
A source may have the last copy of a piece, or the only checkpoint. To send it away in the middle of a transfer would cost a replay, perhaps from step 0, and gain nothing. That was not built.

**The fix.** Past its notice a source stays only while some member has got something within a time-out. When it goes, the view ends as for any lost source, so that nobody waits for it.

**Tests.** `tests/simulation/test_limit_stories.py` and `tests/faults/test_limits.py`.
