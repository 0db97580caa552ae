# A second round over listed parts drew by rank

**Found by.** An independent test of the Python interface.

**How it showed.** A body listed its parts, waited for a mean, and went through the list again to
draw. With four slots, one worker ended with 3901.40 and two with -426.95.

**Cause.** A part seeded the generators only at its first read. In the second round, all of a rank's
parts drew from its last slot's stream.

**Fix.** Each slot has a stream, which is put aside when the body turns to another part and taken up
at the next read. Seeding again at each turn would not do: a rank with one slot never turns, so its
draws would differ from those of a rank with two. The stream is kept only while the program holds
the part, or a million slots would keep a million states.

**Test.** `test_listed_parts_draw_the_same_on_any_number_of_workers`, in
`tests/interface/test_draws.py`.

**Cost.** One copy of the generators' states for each part that was read and is still held. A body
that reads a kept part after its loop over the parts, and then draws, gets other numbers than
before, so such a run must be forked and not resumed.
