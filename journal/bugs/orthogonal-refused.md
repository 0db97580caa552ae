# Adding torch's `orthogonal` parametrization stops the job

This bug is open. It was found by an independent test of the PyTorch connector.

## How it showed

The loop's body calls `torch.nn.utils.parametrizations.orthogonal` on a layer. docs/pytorch.md says
that training may add a parametrization.

Expected: The job ends and resumes, as it does with `spectral_norm` and `weight_norm`.

Got: Exit 2, "was added with an attribute 'shape' that cannot be saved", at the next check of the
state. That was 15 steps later.

## The cause

torch's `_Orthogonal` keeps a `torch.Size`. `Flattener` (`state/tree.py`) takes only an exact
`tuple`, so `describe_new` (`state/torch/modules.py`) refuses the layer. By reading, any new layer
that keeps a tensor's `shape` is refused too.

## The test

`test_an_orthogonal_parametrization_may_be_added_during_training`
in `tests/open/test_clients.py` is an expected failure.
