# A short notice lost a piece

**How it showed.** In one untraced run, half of a sharded pool had 12 s of notice, in steps of 18 s, and the job replayed from a checkpoint.
The simulator did the same, once a piece took 2 s to send: at two of nine moments in the step, both late in it.

**The cause.** The leader let the step end if a quarter of a step was then left, whatever the leavers had to hand over. That time has nothing to do with the state's size.
And all three new holders asked the leavers for the same pieces in the same order, so the last piece had its first copy only when nearly all bytes had moved.

| Option | Outcome |
| --- | --- |
| Always leave at once if the leavers have last copies | Not built. With 120 s of notice it would throw a step away for nothing |
| Copy the old pieces during the step, and the sums at its end | Not built. It needs a holder that the view does not name |
| **Count the bytes, and send each piece once** | No loss at any of the nine moments |

**The fix.** The step may end only if the notice also leaves three times what the busiest leaver's share of the last copies takes on the measured links.
A piece that no member has goes to its owner alone, which passes it on. Once the owners have those, the leaver's end no longer ends the view.

A notice that is shorter than the bytes need still loses a piece.

**The test** is `test_a_short_notice_to_half_of_a_pool_loses_no_piece`, in `tests/simulation/test_restart_stories.py`.
