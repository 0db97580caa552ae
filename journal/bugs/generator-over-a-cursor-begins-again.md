# A generator over an SQLite cursor began again in a fork, and a resume could exit 4

**Found by** an independent test of carried data, in which a job exited 0 with a wrong result.

**Cause.** A cursor's place cannot be read, so the source is searched for passes that read on from one. That search stopped at a generator, and the cursor of `(x for x in db.execute(...))` has no name of its own.

**Fix.** A generator that is paused in a loop over a cursor is named as unsaved once its loop's variables have changed. Since rows may be equal, it is also named if the source takes items from it in a pass. SQLite tells neither a cursor's query nor its count of rows, so the place cannot be restored.

**Test.** `tests/state/test_data_behind_objects.py`, also on real processes.

**Cost.** A short job replays from step 0. A long one, or a fork, exits 2 and names the generator.
