# `load_state_dict` is given the object's own arrays as the saved ones

This bug is open. It was found by an independent test of the state.

## How it showed

An object's `state_dict` returns its own array, as torch's do. Its `load_state_dict` clears that
array, and then copies the saved values in.

Expected: The resume gives the bits of the unbroken run, as it does if `state_dict` returns a copy.

Got: The resume exits 2: "differs from the saved one after a restore". The message blames
`load_state_dict`, which is right for any saved copy.

## The cause

`State._load` (`state/state.py`) first fills the object's arrays in place. `Restorer.build_array`
(`state/restore.py`) then passes those very arrays to `load_state_dict`, so clearing the object
clears what it is about to load.

## The test

`test_an_object_may_clear_its_array_before_it_loads_the_saved_one`
in `tests/open/test_clients.py` is an expected failure.
