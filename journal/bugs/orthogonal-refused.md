# Adding torch's `orthogonal` parametrization stopped the job

**Found by** an independent test of the PyTorch connector.

**How it showed.** The loop added it to a layer, and the job exited 2: "was added with an attribute 'shape' that
cannot be saved".

**Cause.** The new module keeps a `torch.Size` and a member of an enum, and a snapshot could hold neither.

**Fix.** A `torch.Size` is a plain value. A new layer's member of an enum is recorded by its class and name, and
found among the classes that the worker has imported, as the layer's own class is.

**Test.** `OrthogonalIsAdded`, in `tests/state/test_layouts.py`.

**Cost.** None.

**What failed.** The first fix had only the `torch.Size`, and the test then named the enum.
