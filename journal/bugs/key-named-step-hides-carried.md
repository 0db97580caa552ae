# A key named `step` hid an unsaved attribute from the search

**Found by** an independent test of the fix of `saved-object-called-carried`, which had caused it.

**How it showed.** An object saved `{"step": self.count}`, and its method `step` changed an attribute that it did
not save. Nothing was named, and a resume ended with another model.

**Cause.** Any word in `state_dict` and `load_state_dict` that was also the name of a method counted as a call of
that method, so all that the method touched passed for saved.

**Fix.** Only a method that is taken from `self` or `super()` is followed.

**Test.** `test_what_is_carried_is_named[used by a method with the name of a key]` in
`tests/state/test_carried.py`.

**Cost.** A helper that is called in another way, as through the class, is not followed, so what only it copies is
named as carried.
