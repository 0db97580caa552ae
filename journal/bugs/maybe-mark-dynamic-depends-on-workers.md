# With `maybe_mark_dynamic`, the bits depended on the number of workers

**Found by** an independent test of the fix of `compile-keeps-general-kernels`.

**How it showed.** With torch's own compiler and two threads, one worker and two ended in different digests.

**Cause.** That fix disarmed only `mark_dynamic`, so the first shape that a worker met still tuned a general
kernel.

**Fix.** The program's calls of `maybe_mark_dynamic` do nothing either. torch's own calls, for an export or a
jagged tensor, are left alone. Whether a jagged tensor's kernel can depend on its first shape has not been shown.

**Test.** `test_every_shape_gets_a_kernel_of_its_own[may mark]`, in `tests/pytorch/test_compiled.py`.

**Cost.** One compilation for each shape.
