# Reductions meet by their whole spec, and a stall is explained afterwards

## The problem

Ranks may call reductions in any order, and may disagree on shape, dtype, op or group. With a
schedule that depends on the size, disagreeing ranks do not even send to the same owners, so no
single machine is sure to see both versions.

## Options

Weighed on paper. Only the last was built.

| Option | Cost |
| --- | --- |
| Negotiate each key with the leader first, as Horovod does | Two more network trips for every key of every step, to catch a mistake that is made once |
| Compare specs at the receiver of each frame | Misses disagreeing groups that never meet, and keys that only some ranks use. A stall detector is needed anyway |
| Make the whole spec the key, and explain stalls | Nothing on the fast path. The error takes half a second or more |

With the last, contributions that disagree are simply different reductions, and neither completes.
When every machine has been idle for half a second, the leader asks each what it contributed and
what it waits for.

The answers are given at different times, and a slow network looks the same as a deadlock. What
makes the verdict safe is that contributions only grow: the first rank to wake would need a
reduction that is complete in those answers. If there is none, no rank can wake.

## The hole in it

All of this assumed that an agent hears of every key. But a worker with several slots holds a
contribution back until its sibling comes. If the slots of *every* rank disagreed, say `0` from one
and `0.5` from the next, no agent heard of the key, nothing stalled, and the step was committed
without it. The simulator's model workers send each leaf at once, and our own tests made mistakes
with one slot a rank, so it took the second outside check to find it. A worker now sends whatever is
still waiting when its body returns, and the usual diagnosis does the rest.

Broadcast had a hole of the same kind. Only the root sent anything, so if the root skipped the call
and nobody waited, the step committed. Every slot's call now also joins a barrier named after the
root, which no digest includes.

## Ranks with no slot

A step keeps its slot count, so after growing, or in a replay on a larger cluster, some ranks hold
no slot. They still need every result, and know no spec. We considered having them contribute -0.0,
which is the identity of a sum. That needs the keys and shapes, which only the user's function
knows. Instead every frame carries its spec, and a machine with no leaves owns slices and receives
results like any other. Broadcast fell out of this as a reduction with one leaf.

All-gather as a sum of zero-padded vectors was rejected: each of 512 workers would fill 512 times
its own size. It is the same exchange with concatenation in place of addition.
