# A machine decodes each difference once, and its workers keep their own weights

**The problem.** After the commit, every worker decoded all the new weights. So four workers on four cores took four times as long as one worker with those cores.
[The design](large-step.md) had them map one copy of the weights, and share the work of applying the differences to it.

## What was built

Decoding is one more errand before the vote, as the differences come. One worker turns a difference into the kind that has the new weights whole, in the arena. After the commit each worker checks and copies those.

- It takes the room that the gradients have left, and never more than the budget's `sending`. What does not fit stays coded.
- A worker that cannot decode one says so, and that stays coded too. It is not replaced, since its weights may differ by the program's fault, which the votes must show.
- Nothing that workers share is half written at any time, so a death costs what it did.
- A lone worker [does it only while it waits](the-real-tail.md).

`experiments/decoding_once.py` has 256 MiB of bfloat16 weights, and four workers on four cores of a busy host. It times rank 0 from its step function's return to its pass, which includes making the differences.
Each figure is the median of four steps, and the two ran in turn. All had one digest.

| | Each decodes | Once |
| --- | --- | --- |
| Time, s | 0.85; 0.83; 0.79 | **0.59; 0.56; 0.47** |
| A worker's CPU time, s | 0.74; 0.75; 0.75 | **0.47; 0.46; 0.37** |

In that comparison each worker still got the errand and refused it, which favours the new way by a message for each piece. The links' time, behind which the decoding can now hide, is not in it.

## One copy of the weights was not built

It would save each further worker the weights' memory, and the last copy. These are reasons, and not measurements.

| Way | Why not |
| --- | --- |
| Move each tensor into the machine's memory, unless it has an alias | A program may know a weight's address, as a C extension does, and no count of references shows that. It would then read freed memory. [The shared update](../src/samestep/torch/shared/one_copy.py) never moves a weight for that reason |
| Map the machine's copy over the tensor's own pages | That needs the tensor to begin at the same place in a page in every worker, which `malloc` does not promise. So no budget could count on it |
| Either | A forked child would see its weights change. And each further worker also has partial sums of one to three times the weights' size, so it saves at most half of that worker's memory |

So a machine that is short of memory should have one worker with many threads.

**Tests.** `tests/faults/test_decoding_once.py` counts the decodings on real processes, and found three for each difference without the change. The simulator's workers decode too, and fail at one in eight.
