# An object in `state` that saves copies of its attributes blocked every resume

**Found by** an independent test of ordinary programs.

**How it showed.** An average of the weights whose `state_dict` clones its tensors, a window saved as
`list(self.window)` and a metric of torchmetrics were named as carried outside `state`. After a minute of steps,
each resume exited 2. 0.3.0 resumed them.

**Cause.** The search for carried data took an attribute for saved only if its name was a key of the `state_dict`,
or its very object a value. For a module it did not ask the `state_dict` at all. That was harmless while the
finding was only logged.

**Fix.** An attribute also counts as saved if both the code that saves the object and the code that loads it
mention it (`state/outside/methods.py`). If they mention only some of its own keys or attributes, the others stay
watched. A module that overrides `state_dict` is asked as any other object is, and the private attributes that an
installed base class makes are not the program's.

**Test.** `test_what_is_carried_is_named[copied by a state_dict]` and
`test_what_a_modules_own_state_dict_saves_is_not_named` in `tests/state/test_carried.py`.

**Cost.** A `state_dict` that saves only a summary of an attribute, which `load_state_dict` then sets, is no longer
named. It breaks the first rule in a way that the search never saw under a matching key either.

**What failed.** Two other ways were weighed and not built. Comparing values fails for `tolist`, `item` and JSON,
and takes an unsaved counter for a saved one of the same value. Loading the `state_dict` into a copy of the object
is exact, but runs the program's code on whatever the copy still shares.
