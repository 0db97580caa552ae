# Under torch 2.4, a compiled call depended on the calls before it

**Found by** reading torch 2.4's source, for [the fix of the options](compile-options-depend-on-workers.md).

**How it showed.** The same calls in two orders ran other kernels, under `torch._dynamo.run`, and in a function with a graph break that a compiled one first called with no tensor.

**Cause.** That fix's hooks for both exist only in later versions.

**Fix.** Without those, `torch._dynamo.run` runs eagerly through a hook where torch sets its callback. A call with no tensor is traced like any other, so its guards hold only for like calls.

**Test.** The ways "run" and "no tensor in a call" of `test_no_option_makes_a_call_depend_on_those_before_it`. Both failed under torch 2.4.0.

**Cost.** Under such a torch, a function with no tensor that runs between two graphs is traced again for each new number that it is given. One that reaches tensors only through a plain object is now compiled, which can change its bits.
