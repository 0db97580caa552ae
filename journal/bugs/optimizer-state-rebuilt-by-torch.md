# A deque, a text or a NumPy array in an optimizer's state made every resume fail

**Found by** an independent test of restores, for a deque with `maxlen`. The other kinds showed when it was reproduced.

**How it showed.** The job ran and stopped well. Its resume exited 2 for a deque, a text or a `defaultdict`, and 1 for an array.

**Cause.** To cast the tensors, torch's `load_state_dict` rebuilds each iterable as `type(value)(items)`, and each mapping as a `dict`.

**Fix.** The hooks that a restore already has around that call hide from it all iterables that it need not enter. Afterwards they
put those back, with each mapping's class and each deque's `maxlen`.

**Not chosen.** Hiding whole entries: torch would no longer move their tensors to the parameter's device, and `__setstate__` reads them.

**Test.** `test_an_optimizers_state_holds_whatever_the_jobs_state_may`, in `tests/state/test_torch_state.py`.

**Cost.** Two walks over the entries at each restore. An optimizer's own `__setstate__` sees a stand-in for a text, a set or an array.
