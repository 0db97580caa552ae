# `samestep_scratch` was ignored on an object that lay behind one in `state`

**Found by** an independent test with Hugging Face's Trainer.

**How it showed.** An object in `state` saved one attribute of a marked trainer. A long job's resume exited 2, and named another of the trainer's attributes.

**Cause.** The code that opened the unsaved attributes of an object in `state` had its own way into objects, which did not ask for the mark.

**Fix.** Every object is now opened through `kind_of`, which asks.

**Test.** `test_a_mark_holds_behind_an_object_of_the_state`, in `tests/state/test_restored_data.py`.
