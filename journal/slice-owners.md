# Who owns each slice

## Problem

Every machine owns an equal slice, so each sends and receives about twice the vector, and the
slowest sets the pace. On 64 virtual machines `benchmarks/wire.py` gave a median of about 390 MB/s
a machine, but 172 and 192 on the slowest two. In a trace of a 717 ms step, a typical machine had
90% of the result after 470 ms. Then all of them waited for the same one or two.

A machine that owns nothing moves the vector only once each way. So there are two ways to go
faster: give slow machines less, or give every slice to machines that do no other work.

## Options

Both are in `experiments/slice_owners.py`. The figures are median ms for 64 MiB, with 8 workers on
each four-core machine. Compare within a row.

| Network | Equal slices | Weighted slices | Gain |
| --- | --- | --- | --- |
| 16 machines at 500 Mbit/s, but one at 250, which gets no slice | 4,253 | 2,775 | 1.53x |
| 64 machines with no cap, weights from `wire.py` | 734 | 729 | none |
| The same, weights chosen by hand from the trace | 734 | 629 | 1.17x |

| 16 working machines at 500 Mbit/s | Step | Wire limit | Machine-seconds a step |
| --- | --- | --- | --- |
| They own the slices | 2,195 | 2,013 | 35 |
| 16 spares own them | 1,407 | 1,074 | 45 |

## Choice

Equal slices, owned by the machines that work.

**Weights** win when they are right, and the hard part is to know them. We guessed that a speed
test would do. It missed one of the two machines that held the steps up, which had received at an
ordinary 399 MB/s, and one missed machine cancels the whole gain. The machine that tested slowest
had tested as ordinary 17 minutes earlier. So the leader would have to learn the weights from each
step's arrival times, and all machines would have to change them at the same step. That is a
control loop inside the commit protocol, for 17% on the unevenness that we met. It would be worth
building for a fleet that mixes network speeds.

**Spares as owners** make a step 1.56x faster, which is 1.43x faster than any ring could be. But
they double the machines, so each step costs 28% more, even with no compute in it. A spare that owns
a slice is also no longer a spare: its death would cost a retry. The one or two spares of a usual job
could take over only a few percent of the traffic.
