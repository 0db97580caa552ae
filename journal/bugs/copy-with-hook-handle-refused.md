# A second copy of a model was refused for a hook's handle

**Found by** an independent attempt to break the fixes to the model's state. It was never released.

**How it showed.** `state['best'] = deepcopy(model)` exited 2 for a Hugging Face model with gradient
checkpointing.

**Cause.** The new comparison of a replacement's settings took a weak reference's text, which
changes when its target dies.

**Fix.** Weak references and the handles of hooks are no settings.

**Test.** `CopiesHoldTheHandleOfAHook` in `tests/state/test_layouts.py`.

**Cost.** None.

**Other ways.** The first attempt held.
