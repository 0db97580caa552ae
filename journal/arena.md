# One arena, and room piece by piece

**The problem.** On 32 real machines, 113 of a step's 162 core-seconds [were in the kernel](where-the-time-goes.md), and slots took 5.2 s for 3.5. Those virtual machines give a free page back to their host, so [a fresh one is dear](fresh-pages.md).
Every subtree, and every difference, was a new shared file that served once. And a worker asked for a whole slot's room before the forward pass, so a machine that was short of memory computed and sent by turns.

## The design

- **Only the agent allocates** (`transport/arena.py`). It makes slabs of up to 64 MiB in huge pages, as they are needed, and gives each request the smallest gap that fits. Leaves, stacks, partial sums, sums and differences all come from them.
- **Workers borrow.** An extent is lent like any array, and a worker that has filled it sends back only its ticket. It is free when both have let go. A killed worker's loans end when it has exited, since until then it may write.
- **A worker asks a few pieces ahead** (`worker/body/grants.py`): a sixteenth of a gradient, between 4 and 32 MiB. It expects the sizes that its last slot of that kind took. A wrong guess costs one round trip.
- **The gate answers those requests,** so a slot's first pieces take the room that the last block's first pieces have left.
- **The courier lasts for the run.** What it has left when a backward pass ends is added during the next forward pass. Small gradients go to it too while it is busy, since they waited for its locks.
- **The arena shrinks** to the budget's `sending` and `owning`, further if the agent is about to hold a copy of the state, and to nothing when the loop ends.

**Why the gate still cannot deadlock.** A request names the lowest slot that its worker has yet to give, and waits only for subtrees that begin below that. The old rule, to ask only when all earlier slots were given, is a case of this one.

**A wait in mid-slot must not serve the state,** since the forward pass has moved the buffers. But a newcomer that waits for that state may own a lower slot. So a worker that holds such a request is let through until its slot ends.
That can overdraw by one slot's gradient. A donor's run from an earlier view is dropped first, so it should be rare. It was not measured.

## What the first design had, and this has not

| [Planned](large-step.md) | Why not |
| --- | --- |
| Three accounts in the arena, which may refuse | The gate and the owners count their bytes already, under the simulator. A second count could only disagree, and a refusal would be a new way to deadlock |
| One long file, with holes punched in it | A program that has called `mlockall` would get every page of it. Slabs also travel as regions always have |
| Touching the arena while the program starts | Not built. The first step pays for the pages, on one thread. This host's pages are too cheap to show a gain |

Two more were argued and dropped. An allocator in shared memory needs no messages, but a stopped worker could hold its lock against the agent. One grant for several pieces lets a slow owner pin the neighbours of its pieces.

## Each change by itself

Four machines of two cores each, on an idle host, in three rounds taken in turn. A gradient is 0.36 GiB. With 2,700 MiB a machine adds four slots, and with 2,400 it has room for just one gradient, and adds two.
Each row has the changes above it. In the second, a patched gate wants the whole slot's room before its first piece. All runs ended with the same norm.

| The median step, s | Four slots | Two slots |
| --- | --- | --- |
| Before, 4c9d21b1 | 11.28, 10.40, 10.85 | 13.45, 12.78, 13.01 |
| The arena | 10.80, 10.13, 10.36 | 12.32, 11.98, 11.69 |
| Room piece by piece | 10.88, 10.99, 10.81 | **11.02, 11.18, 11.00** |
| The courier outlives the slot | 10.44, 10.95, 10.72 | **10.56, 11.02, 10.69** |

| A steady step with four slots | Page faults: agent; worker | Kernel, s: agent; worker | Private peak, MiB: agent; worker | The machine's peak, GiB |
| --- | --- | --- | --- | --- |
| Before | 30,783 to 31,166; 41,663 to 43,078 | 1.59 to 1.75; 0.79 to 1.14 | 57; 813 | 2.51 to 2.53 |
| The arena | **412 to 425; 5,838 to 6,063** | 1.24 to 1.38; **0.27** | 66; 803 | 2.57 to 2.60 |
| All three | 399 to 476; 5,636 to 5,841 | 1.25 to 1.42; 0.25 to 0.27 | 66; 833 | 2.62 |

```sh
python journal/experiments/step_pages.py --systems sharded --machines 4 --millions 200 --mib 2700 --mbit 1800 \
    --slots=36 --copies=1 --dtype=bfloat16 --balance --round-sums --simulate=0.45 --steps=7
```

**Where memory is short the step is 18% shorter, and as fast as with twice the room. Where it is not, no gain in time is shown.** With four slots, the last two rows are no better than the second, and perhaps worse.
These machines were bound by their cores: a worker computed for 7 s, where its slots should sleep through most of 4. And this host keeps its pages, so it cannot show what the arena is for. No real machine has run it.

A fault here may be a huge page, so the counts before understate the bytes. What the agent still spends in the kernel was not profiled, but it grows with the bytes that it sends.
The table is from before the differences came from the arena, and before the courier took small gradients. Those two were not timed.

## The cost

**The peak is 0.1 GiB higher.** The last slab is partly empty, a worker holds room ahead, and the arena no longer shrinks while other memory grows. Gaps add more at full size.
`experiments/arena_gaps.py` plays twenty steps with the target's pieces: the arena is 2.3% larger than its use with `round_sums`, and 4.0% without, or 0.15 and 0.39 GiB. The budget has no line for that.

The program's pass between two steps no longer finds the gradients' memory free.

## What went wrong on the way

- Room that came late, since the arena had to grow, reached the *successor* of the worker that had asked. The simulator found it.
- The courier's waits for room were first taken off the worker's time, though it computed meanwhile. A machine with a slow link would have seemed fast to `balance`. Now only the time that the slot's own thread waits counts.
- The agent trimmed its heap every three seconds, and took those pages again. But with no trim, its private memory can stay at a burst's height: two machines reached 275 MiB, for about 75 in a plain step. Now it trims only 64 MiB above its least (`agent/heap.py`).
- The first check that a worker makes no shared file passed without the change. Its differences were so small that they went through the socket.

## What is left

- With several workers on a machine, the gate sets each other worker's whole stack aside, even the part that has become a block. So such a machine overlaps less than it could.
- A slot's end waits for the courier's present piece, which may be waiting for room.
- A `whole` tensor's difference is a little longer than its gradient. If no gap fits, the arena grows on the event loop, once.
- The pieces' own state, and its copies for a save, are not in the arena.

**Tests.** `tests/system/test_arena.py`, `tests/worker/test_grants.py` and `tests/pytorch/test_courier.py`. In `tests/faults/test_steady_pages.py`, twelve real steps map 3.3 gradients of shared memory, for 15 before.
`tests/simulation/test_stream_stories.py` plants a gate that waits for higher slots, one that wants a whole slot's room, and room for a successor.
