# Options of `torch.compile` made the bits depend on the workers

**Found by** reading torch 2.13's source.

**How it showed.** With Inductor and `slots=2`, one worker and two ended in different weights under the
stance `eager_then_compile`, and with `recompile_limit=1`. Both exited 0.

**Cause.** The two earlier fixes each undid the options that were known: they set torch's settings from the main
thread, and replaced two functions that mark a tensor. But a function's own options lie over the settings, each thread
has its own, and there are more marks. `tests/pytorch/compiled_calls.py` makes the same calls in two orders,
through a backend whose result shows which kernel ran. On 0.4.0, 18 of its 24 ways fail.

Five of those have nothing to do with shapes. When torch cannot trace one call of a function, it runs all
later ones eagerly, even those that it has compiled. It is enough that one call has no tensor, computes nothing, as in
`if p == 0: return x`, or breaks the graph inside a loop. And when it cuts a graph at a call, it traces again up to that call, and
forgets the guards that led to the break, so the cut graph also serves calls that had a whole one.

**Fix.** One rule: a call runs what it would run as its process's first. `worker/compilers.py` enforces it where torch
decides, whichever option led there.

| torch decides | Now |
| --- | --- |
| Under which settings a frame is compiled | Ours are laid over all others, in the compiling thread. There is no limit, and no profile of earlier shapes |
| Whether a size becomes a symbol | It is a constant. If one is left that has a first value, as from `item()`, that call runs eagerly |
| That a trace has failed | The failed trace's guards go with the decision, so it holds only for like calls |
| By the stance, whether to compile | Stances that look at earlier calls compile at once. `torch._dynamo.run` runs eagerly |
| Which of several kernels is fastest | It takes the library's kernel, or else the first |

This also begins when the compiler is first imported inside a step. Before, that step went unguarded. `torch.export` keeps its symbols.

**What failed.** Each form was run on 19 programs with graph breaks, nine of them models of transformers, and
compared with 0.4.0.

- Making every symbol a constant broke Gemma 2. torch also makes one for the value of a scalar tensor.
- Guards could not simply be copied. A tensor may be matched only once, and a guard on a dict's key needs the
  dict's order to be noted, or Llama, BERT and OPT raise.
- Inductor's `deterministic` setting would end the timing, but by its source it also changes which operations are fused,
  and so the bits of runs that never timed anything. It is on for CUDA anyway.
- A first form kept exact guards for only 16 failed traces of a shape, to spare a function that prints a new loss at each step. That left
  a wrong result open, and such a function was traced at each step already: 2.4 s a step on 0.4.0.

**Cost.** A function that cannot be traced is tried again for each new shape or number, as one that can is compiled again. A
call with no tensor, between two graphs, takes 0.18 ms in place of 0.001, and six models with a printing hook made 7 to 120 of those in a step. A model
without graph breaks pays nothing. `max-autotune` no longer picks among products. Under torch 2.4, a compiled function that is given a jagged
nested tensor now raises inside torch. It works under 2.13.

**Not covered.** Nothing was run on a GPU. torch 2.4 needed [two more hooks](old-torch-compiles-by-history.md).

**Test.** `test_no_option_makes_a_call_depend_on_those_before_it`, in `tests/pytorch/test_compiled.py`, under torch 2.4 and 2.13.
