# The tail on all cores, and whole weights on fast links

**The problem.** With [differences](large-step.md), every worker decodes all the weights after each commit. On one thread that took 3 s at the target's size, where 0.6.0 only copied them.
So the patch gained on slow links, and had to lose on one host.

## The design

A worker's *hands* are threads, one for each of its cores and at most eight (`worker/sharded/hands.py`). The main thread still reads every order and sends every answer, in order.
It goes on reading for as long as the next message is an order for a piece, and returns only when the hands are idle. So no commit, save or fork ever meets one, and the session needs no lock.

- torch's updates of single elements run on the hands. Each call gets a shallow copy of the scratch optimizer. A new thread inherits its maker's flush-to-zero mode, which a test checks.
- A program's function stays on the main thread, since the global generators are seeded for each piece. So do the updates of whole tensors, whose products would miss an autocast. The hands still hash and code for them.
- Pieces of under 2¹⁸ elements get no hands, and neither do machines that all share one host. The agent gives a worker one more errand than it has hands.

**Whole weights.** The agent tells each trial how fast its links are. If decoding would take longer than it saves, the new weights follow the head as they are, and a worker only checks and copies them.
That is so on one host, and above 0.75 GB/s for each hand, or half of that for float32. The limits come from the times below, and were not searched for. Noise goes whole too, so a difference is never longer than the weights.

## What the hands gain by themselves

`experiments/tail_hands.py` has one holder, no agent, and pieces of 2²¹ bfloat16 weights. These are milliseconds a piece, in three rounds, on four cores of a busy host.

| Hands | A coded trial | An update | Applying a difference | Applying whole weights | A machine of 32, s |
| --- | --- | --- | --- | --- | --- |
| 1 | 31; 21; 17 | 12.3; 12.1; 12.1 | 4.3; 3.9; 4.6 | 0.6; 0.5; 0.6 | 4.6 |
| 2 | 16; 11; 11 | 8.0; 8.2; 8.9 | 2.9; 2.7; 2.8 | 0.4; 0.3; 0.5 | 3.0 |
| 4 | 6.8; 6.9; 7.7 | 6.2; 6.4; 5.3 | 2.1; 1.7; 1.9 | 0.4; 0.4; 0.3 | **2.1** |

The last column is computed from the medians, for 24 trials, 72 updates and 759 differences. **Four hands give twice the speed, and not four times.** They were all busy, but an update's CPU time rose from 12 to 22 ms.
We take that for memory, or for cores that share their units, and did not tell which. Of a difference's 4 ms, Zstandard takes 2.1, and its two checksums 0.3.

**They gain nothing on cores that are taken.** An update gives up the interpreter's lock about 30 times, and each time waits its turn for a core. With other programs on all four cores, one run each of a real job took 2.6 s a step with one hand, and 2.9 with four.
Giving each hand a core of its own, as `state/bulk.py` does, made that 5.7 s, and was dropped.

**No real job has shown their gain.** On an idle host with four machines of four cores each, the work after a commit took 0.78 to 0.89 s with four hands, where the table predicts 0.7 for one.
There all the holders use one host's memory at once. A machine that has its own may do as the table says, and none has been tried.

## Memory

`malloc` kept a heap for each hand, which no budget counted. So their copies now come from the stretch that the gradients have left idle.
With four hands and 200 million parameters, a worker's private memory between steps fell from 1,163 to 896 MiB.

## One host

Four machines on 16 idle cores have 100 million parameters, and slots that take almost no time, so the step is all sums and updates. Each pair ran in turn, with one digest. The two pairs ran on different hosts, with ten and seven steps.

| The median step, s | | |
| --- | --- | --- |
| 0.6.0; whole weights and eight hands | 1.88; 1.73; 1.57 | 1.82; 1.96; 1.70 |
| Whole weights and eight hands; and one | 1.69; 1.65; 1.80 | **1.50; 1.43; 1.28** |

We had expected too many hands to be harmless. They cost a fifth, so such a job now gets one. That was not timed beside 0.6.0 directly.

**The preloaded allocator** adds 0.4 to 3.4 ns to a `malloc` and `free` of 11 ns, and 8 to 13 ns to an aligned pair of 51. A pass through twenty tiny torch layers took 624, 672 and 585 µs without it, and 714, 597 and 625 with it. So it was left as it is.

## Not built

- **Decoding before the vote on a machine of one worker,** as [several workers do](decoding-once.md) (`experiments/decoding_early.patch`). It took 0.27 s from the work after the commit, and added 0.26 before the vote. A step of one slot took 2.44, 2.48 and 2.77 s, for 2.50, 2.51 and 2.68.
- **Building the pieces while step 0's slots run.** The builds and the trials together took 1.9 s of a first step of 28 s, on one core. A worker's main thread is busy with the slots, and the program's `first` must run there.
- **Applying a difference in place.** It would save two copies, about a quarter of the time, but a failed check would leave a piece half written.
