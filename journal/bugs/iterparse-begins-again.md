# An `iterparse` began again after a restore

**Found by** checking the fix of [`native-data-lost-at-resume`](native-data-lost-at-resume.md). It was the same before that.

**How it showed.** Each pass took an element from ElementTree's `iterparse`, and added its number to the state. The fork exited 0 with 42 for 78, and the resume exited 4.

**Cause.** A library's iterator is placed by the whole numbers inside it. This one's class holds its generator, so the search found none.

**Fix.** `parts/places.py` reads its last event and the number that are waiting. If a pass has moved it, it is named as unsaved.
It is not restored by taking items again. Passes often `clear` an element, and a later item holds the earlier ones, so that could give other values.

**Test.** `tests/state/test_data_behind_objects.py`, also on real processes.

**Cost.** A short job replays from step 0. A long one, or a fork, exits 2 and names the iterator.
