# Three hundred keys in one step

## The problem

The first version took 154 to 183 ms for 300 uneven keys that add up to 64 MiB, against 35 to 42 ms
for one key (8 workers, `map_reduce`). The profile put 119 ms of each step on the agent's main
thread, which handled 2,400 contributions and 2,400 results one at a time. We had guessed 4 µs a
message. With the system call, the lease and the bookkeeping it was nearer 25.

## Options

| Option | Result |
| --- | --- |
| Send small contributions in batches, read more at a time, and share memory from 8 KiB | Kept, for the explicit form. It is still per key, so it cannot reach the goal |
| One arena for all small keys | Not built. Counting calls gave about 50 ms a step, and one kept result would pin the whole arena |
| Pack by the previous step's keys | Not built. A key that depends on another's result would deadlock in one pack, and a new worker has no previous step |
| Pack whatever is ready, and fall back when ranks differ | Not built. Ranks may call in any order, and only a half-second stall would show it |
| Pack in `map_reduce` alone | Kept: 44 to 47 ms against 37 for one key, in the same runs |

`map_reduce` has all of a slot's keys at once, so every rank can make the same packs with no talk.
Each key keeps its own spec and digest, which the agent computes from the pack's result. The golden
digests did not change, and a test compares the two interfaces.

A pack's key includes a digest of its contents, so ranks with different keys never meet. That broke
the stall diagnosis at first: the keys that all ranks shared looked complete and "on their way". It
now also stops the job when a key lacks a rank whose body has returned.

## What is left

The explicit form still pays for each key. The next step would be a native loop over one batch of
contributions in the agent.
