# A model could not be restored when torch swapped parameters on loading

**Found by** an independent test of the state.

**How it showed.** With `torch.__future__.set_swap_module_params_on_conversion(True)`, a resume exited 2: "Cannot
swap t1 because it has weakref associated with it".

**Cause.** The state keeps a weak reference to every parameter, and `load_state_dict` then tried to swap them.

**Fix.** A restore fills parameters in place, so it turns that setting off while it loads a module.

**Test.** `test_a_model_is_restored_when_torch_swaps_parameters_on_loading`, in `tests/state/test_layouts.py`.

**Cost.** None.
