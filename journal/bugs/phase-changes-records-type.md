# A later phase turned `part.records` from an array into a list

**Found by.** an independent test of the data connectors.

**How it showed.** A job on token windows failed in its replay of step 0, once a second phase had
been added.

**Cause.** The reader gave the format's own value only if the whole job had one source.

**Fix.** The type follows from the sources of the step's phase. If they are all windows of one type
and length, or all bare ids, it is one array.

**Test.** `test_the_type_of_the_records_follows_from_the_phase`, in
`tests/data/test_second_source.py`.

**Cost.** A mixture of like token sources now gives an array, as the manual said, where it gave a
list of rows.

**What else was tried or weighed.** Deciding by the ids of each part would make the type change from
part to part in a mixture.
