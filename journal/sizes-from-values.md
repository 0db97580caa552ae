# Compiled code, and sizes that come from a tensor's values

**The problem.** [Each size gets a kernel of its own](bugs/compile-options-depend-on-workers.md), since a general kernel is tuned by the first size that it meets, and workers meet different ones. The manual's remedy was to pad. But in a mixture of experts the router chooses the sizes. An independent test compiled 73 graphs in 30 steps, where plain PyTorch compiled 2.

| Option | Verdict |
| --- | --- |
| A symbol with a fixed hint | The hint tunes the kernel, but guards are still made from the first real size. Two graphs' guards may then overlap, and the order of calls decides between them. Not built |
| Symbols with no hint (`capture_dynamic_output_shape_ops`) | It has no history, and would be fastest. But a loop over the experts that were hit, or `if len(rows)`, still breaks the graph, and the experts are compiled for each size as before. Not built |
| Run a frame eagerly once it has had many sizes | That is a worker's history |
| Run all eagerly that contains such a size | One `logits[mask]` would uncompile a whole model |
| **Run the rest of that one function eagerly, with its calls** | Chosen |

**The design.** When a trace gives up at an operation whose shape depends on values, or at `tolist` of integers, in the traced function's own code, torch makes its usual code for the frame. A bytecode hook wraps that code, so that it runs with compilation off. The graph up to the break is called directly, so it stays compiled. The wrapper lies under the guards of the trace that failed, so the same call always gets the same answer. Callers are compiled as before.

A first try looked for the cause in the exception that ends the trace. For a break outside a loop, torch raises that with no context, so the cause is now noted where torch makes its `Unsupported`.

**Stored runs.** An eager kernel may round otherwise than Inductor's. So a job's first `Start` says whether it has this, and a job or a fork that an earlier release began goes on compiling each size.

| Way of routing | Graphs in five further batches, before | After |
| --- | --- | --- |
| `nonzero` in a loop | 8 | 0 |
| A loop over the experts that were hit | 13 | 0 |
| A mask | 5 | 0 |
| `tolist` and `split` | 5 | 0 |

A two-layer Mixtral of transformers, with each layer compiled, made 5 graphs in 8 steps, where 0.6.0 made 39. It kept its digest through a kill, a resume and a change of size. A run that 0.6.0 began and this code resumed ended with 0.6.0's digest. Both used a backend that changes every result a little. Two of the ways above also ran under Inductor, with backward, and agreed with eager. No torch but 2.13 was tried. On Python 3.12 and 3.13 only the wrapper's bytecode was run, without torch's compiler.

**What it costs.** A function that selects by a mask early, and then calls the whole model, now runs that eagerly, even if the count never changes. Moving the selection to a function of its own gives the old behaviour.

**What is left.** That same move leaves the storm in place: sizes that a function returns to its caller, or that come by `item()`, are still compiled one by one. `item()` is also how programs check a value, and that should not uncompile what follows.

**Tests.** `tests/pytorch/test_compiled.py`, with `compiled_experts.py`.
