# A checkpoint of 0.4.0 was loaded into a first model that the program kept

**Found by** an independent test of the gaps that the journal and the manual had listed.

**How it showed.** Each pass replaced the model by a copy, and a later one measured its distance from the first. After a resume of 0.4.0's job, that was 40 for 76.

**Cause.** 0.4.0 saved a replacement as the first layer with new parameters. Its own code wrote the same record for a variable that kept the first layer and for one that moved on, so no restore of that file is right for both.

**Fix.** If a variable names such a layer, the resume exits 2, and says what to give: `--recover origin` if the variable has the first one, or `SAMESTEP_SHARED` if it moved on.

**Test.** `test_a_first_model_that_0_4_may_have_replaced_is_loaded_into_only_if_stated` in `tests/state/test_older_snapshots.py`, with a file that 0.4.0's code wrote.

**Cost.** A program whose variable moved on needs that statement once.

**What is left.** Only modules with parameters, and variables of the running frames, are looked at. A job that 0.5.0 has resumed and saved again is not.
