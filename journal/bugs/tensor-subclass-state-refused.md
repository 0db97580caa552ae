# An optimizer with 8-bit moments stopped the job

**Found by** a case taken from public reports on torchao.

**How it showed.** After the first update the job exited 2: a tensor "has no memory of its own".

**Cause.** Such a moment is a subclass of `Tensor` that only wraps others.

**Fix.** A snapshot holds what `__tensor_flatten__` gives: the inner tensors and the settings (`state/subclasses.py`). A setting that is no plain
value is taken from a tensor of `join` that has it. If there is none, the job is stopped by name.

**Test.** `tests/state/test_quantized.py`, with a stand-in for the subclass.
