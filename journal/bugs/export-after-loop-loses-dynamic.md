# A model could not be exported with a dynamic axis

**Found by** an independent test of the fix of `compile-keeps-general-kernels`.

**How it showed.** `torch.export.export` with `Dim.DYNAMIC`, in or after the loop, raised that the shape was
static.

**Cause.** That fix made `mark_dynamic` do nothing, and torch's exporter calls it too.

**Fix.** It still works when the exporter is the caller.

**Test.** `test_a_trained_model_is_exported_with_a_dynamic_axis`, in `tests/pytorch/test_compiled.py`.

**Cost.** None.
