# `to()` and `load_state_dict()` failed after `join` when torch swapped parameters

**Found by** a review of the fix of `swapped-parameters-refused.md`.

**How it showed.** With `set_swap_module_params_on_conversion(True)`, either call raised "Cannot swap t1 because it has weakref
associated with it", before, in or after the loop. The job exited 1.

**Cause.** The state and the body keep weak references to parameters. That fix only turned the setting off in a restore.

**Fix.** Those references have a class of their own, which `state/weak.py` hides from torch's check. They only ask which object a
tensor is, and a swap keeps that.

**Test.** `tests/pytorch/test_swapped_parameters.py`. Its three kinds of call were seen to fail in a script.

**Cost.** `torch.utils` sees a stand-in for the module `weakref`.

**Other ways.** Turning the setting off for the whole job would change how subclasses load, and torch swaps some of those anyway.
