# `torch.compile` still depended on the workers in three cases

**Found by.** It was noted as a limit of the fix of `compile-remembers-shapes`, and then reproduced on
real processes, with a compiler whose general kernels give another value.

**How it showed.** A step ran a general kernel if the program had `dynamic=True`, called
`mark_dynamic`, or had called the function on two shapes before its first step. With torch
2.13's own compiler, `dynamic=True` and four threads, the sum of a 60 x 64 matrix's squares had other
bits if a 3 x 5 one had come first. With one thread, the few shapes that were tried gave equal bits.

**Cause.** torch tunes a general kernel by the first shape that it meets, which differs between
workers. The fix had only stopped torch from making new ones unasked.

**Fix.** At the first step or evaluation, what torch has compiled is forgotten. From then on a callback
makes each compilation static, and `torch._dynamo.mark_dynamic` does nothing.

**Test.** `test_every_shape_gets_a_kernel_of_its_own`, in `tests/pytorch/test_compiled.py`.

**Cost.** A warm-up before the loop is traced again. A program with `dynamic=True` compiles once for
each shape, and its bits may differ from those of 0.3.0.

`compile-options-depend-on-workers.md` has the mechanism that replaced this one.
