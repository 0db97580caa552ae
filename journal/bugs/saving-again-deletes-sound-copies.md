# Saving a step again deleted its sound copies

**Found by** an independent test of saved state. The outside check had shown it once, and 51b78b6a had changed that check to excuse it.

**How it showed.** Three machines stopped at a named step. The job was resumed on one, and later on all three. Two of them deleted their copy, so one lost disk took `best`.

**Cause.** The replay saved the step again, under another digest since the file has each rank's carried data. That released the first file on every disk, and nothing copied the second.

**Fix.** A disk deletes a kept step's former file only once it has the new one, or three others do. Members [copy the new one](../keeping-copies.md).
Until then `load_state` and `export` fall back on a former file, which has the same state. A resume and a fork do not, since its carried data may be another program's.

**Test.** `test_a_step_that_is_saved_again_stays_on_three_disks`. 51b78b6a is undone, and the outside check counts the disks of each kept step.

**Cost.** The copying, and the former file's room until it is done.
