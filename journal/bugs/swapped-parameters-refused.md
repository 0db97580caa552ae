# A model cannot be restored when torch swaps parameters on loading

This bug is open. It was found by an independent test of the state.

## How it showed

The program calls `torch.__future__.set_swap_module_params_on_conversion(True)`, torch's setting for
loading into tensor subclasses.

Expected: The resume gives the bits of the unbroken run.

Got: One worker trains to the end, but a resume exits 2: "Cannot swap t1 because it has weakref
associated with it".

## The cause

`Structure` (`state/torch/structure.py`) keeps a weak reference to every parameter, and
`torch.utils.swap_tensors`, which `load_state_dict` then calls, refuses a tensor that has one.

## The test

`test_a_model_is_restored_when_torch_swaps_parameters_on_loading`
in `tests/open/test_clients.py` is an expected failure.
