# An `iterparse` begins again after a restore

Open. **Found by** checking the fix of [`native-data-lost-at-resume`](native-data-lost-at-resume.md). It was the same before that.

**How it shows.** Each pass takes an element from ElementTree's `iterparse`, and adds its number to the state. The fork exits 0 with 42 for 78, and the resume exits 4.

**Cause.** A library's iterator is placed by the whole numbers inside it. This one's class holds its generator, so the search finds none.

**Why it is open.** No fix has been tried, for lack of time.

**Test.** An expected failure in `tests/open/test_misjudged_data.py`.
