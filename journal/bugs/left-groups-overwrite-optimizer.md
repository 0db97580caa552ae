# A resume wrote an old rate into the optimizer (fixed before any release)

**How it showed.** `tests/promises/test_training.py` exited 4: "restoring the program's own data changed the state's key 'optimizer'". The program keeps the list of groups that it
gave its optimizer, and later calls `optimizer.load_state_dict`.

**Cause.** That call gives the optimizer new groups, so the program's dicts became carried data, and were saved as changes to the first ones. But samestep's restore fills an optimizer's
groups in place, so in the new process the first ones were still the optimizer's.

**Fix.** Like any container that a restore may write into, a group that has left the state is saved as a new value.

**Test.** "groups that an optimizer has let go of" in `tests/state/test_restored_data.py`, seen to fail.
