# A restore loads a replacement's values into a first object that the program keeps

**Found by** an independent test of the fix of `first-best-called-carried`.

**How it showed.** `first = [Linear(2, 2)]` was put in the state, the loop replaced that entry with copies, and later read `first` as a baseline.
After a resume the job ended wrongly with exit 0. 0.3.0 had named `first`, and replayed a short job from step 0.

**Cause.** A restore cannot make an object, so the first one plays its replacement and is loaded into. The search for carried data had come to
pass every container that the state let go unchanged, whatever a restore would do to it.

**Fix.** It passes only if `Saved.would_be_left_alone` knows all that is in it: plain values, and containers, arrays and generators that lie in no object.
Anything else is named. Inside an object, where `load_state_dict` may write in place, only tuples and short containers of plain values pass, as they did before.

**Test.** `test_a_first_value_that_a_restore_may_write_into_is_named` in `tests/state/test_carried.py`.

**Cost.** A look walks each container of the state that a variable names. It was not timed. A long job that keeps such a list is refused at a resume, even if it never reads it.

**What that left.** A variable that names the object itself, or a short container that its `load_state_dict` refills, is overwritten in silence, as in 0.3.0. Two ways were
reasoned about, and neither was built. Naming each object that the state lets go would refuse the resume of every program that replaces an optimizer or a scheduler
and leaves the old variable unused. Letting a copy play the replacement would leave behind a variable that is meant to move on with the state, as in
`state["model"] = model = new`.

## The rest

A copy now plays the replacement, and a variable that moved on is pointed at it: see `../pure-snapshots.md`.
The test is `test_a_first_object_that_the_program_keeps_outlives_a_restore`. A checkpoint of 0.4.0 that was
written after a replacement does not say that there was one, so it is still loaded into the first object.
