# `load_state_dict` was given the object's own arrays as the saved ones

**Found by** an independent test of the state.

**How it showed.** An object cleared its array and then copied the saved values in. The resume exited 2, and blamed
`load_state_dict`.

**Cause.** A restore fills the object's arrays in place, and passes those very arrays to `load_state_dict`.

**Fix.** If the call has changed the arrays that it was given, they are filled again and it is called once more,
with copies.

**Test.** `test_an_object_may_clear_its_array_before_it_loads_the_saved_one`, in `tests/state/test_odd_values.py`.

**Cost.** A restore digests the arrays of each such object twice more.

**What failed.** Two ways were rejected without a trial. Always passing copies would part an object that keeps what
it is given from the program's other names for that array. Only filling the arrays again would leave whatever the
object had worked out from the cleared ones.
