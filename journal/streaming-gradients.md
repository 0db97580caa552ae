# Gradients stream

**The problem.** The large target has 3.0 GiB of bfloat16 weights, 17.9 GiB of state and 288 slots, on 15 to 32 machines of 16 GiB. A float32 partial
sum takes 6.0 GiB, and a machine kept one for each of its subtrees until its last slot. The owner then kept every machine's payload until the slowest had come.

## The budget

In GiB, with three copies and one worker. The job plans with five sixths of the 15.6 GiB that Linux reports, which is 13.0.

| Machines | 15 | 25 | 32 |
| --- | --- | --- | --- |
| Weights | 3.0 | 3.0 | 3.0 |
| State | 3.6 | 2.1 | 1.7 |
| Left for partial sums | 6.4 | 7.9 | 8.3 |
| At the step's end, in their place: the sums and the new weights | 3.6 | 3.3 | 3.3 |
| Float32: the width, and the sender's stack + the owner's | 1: 3.0 + 3.2 | 1: 3.0 + 1.9 | 1: 3.0 + 1.5 |
| The next width that would save bytes | 4: 8.9 + 2.4 | 4: 8.9 + 1.4 | 4: 8.9 + 1.1 |
| Rounded: the width, and the stacks | 2: 3.0 + 1.4 | 4: 6.0 + 0.7 | 4: 6.0 + 0.6 |
| The seconds to send a machine's subtrees at 300 MB/s, float32 and rounded | 213, 107 | 128, 43 | 96, 32 |
| The seconds of compute | 70 | 42 | 32 |

So with the default bits the target fits, and is bound by its links: every slot's gradient is sent as it is. Only rounding lets compute set the pace.
The last subtree and the new weights then still add about 8 and 11 s, which makes 51 s on 32 machines, or 71 steps an hour before any overhead.

**A wrong guess.** We expected that a machine short of memory could just send smaller subtrees of its run. That moves the memory and saves none. A
partial sum waits until its sibling exists, wherever it lies, and with runs the sibling is computed much later by the same machine. Each owner
would hold 1/N of N machines' stacks. Only the deal can change how many sums wait: machines take *turns*, so that siblings end together.
Promise 2 forbids that without `balance`, so there the check counts the run's stack, and names `balance` as a remedy.
