# A key that was a NumPy string crashed the worker

**Found by** an independent test of the Python interface.

**How it showed.** `map_reduce` returned keys from `part.sources`, and the job exited 1 with a `TypeError`. So did
such a name of a checkpoint or a group.

**Cause.** Any subclass of `str` was accepted, and the encoder takes only the plain type.

**Fix.** `as_text` makes a plain string of each key and name, and refuses a lone surrogate by name.

**Test.** `test_numpy_strings_are_strings` and `test_a_key_that_is_not_text_is_refused_by_name`, in
`tests/interface/test_odd_programs.py`.

**Cost.** One short encoding for each key. Not measured.
