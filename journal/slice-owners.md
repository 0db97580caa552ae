# Who owns each slice

[finding-the-schedule.md](finding-the-schedule.md) extends this to nested teams, buckets and any width.

## Problem

Every machine owns an equal slice, so each sends and receives about twice the vector, and the
slowest sets the pace. On 64 virtual machines `benchmarks/wire.py` gave a median of about 390 MB/s
a machine, but 172 and 192 on the slowest two. In a trace of a 717 ms step, a typical machine had
90% of the result after 470 ms. Then all of them waited for the same one or two.

A machine that owns nothing moves the vector only once each way. So there are two ways to go
faster: give slow machines less, or give every slice to machines that do no other work.

## Options

Both were first tried with `experiments/slice_owners.py`, with fixed weights. The figures are median ms for 64 MiB, with 8 workers on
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

Weights that the leader learns, with every slice owned by a machine that works.

**Weights** win when they are right, and the hard part is to know them. We guessed that a speed
test would do. It missed one of the two machines that held the steps up, which had received at an
ordinary 399 MB/s, and one missed machine cancels the whole gain. The machine that tested slowest
had tested as ordinary 17 minutes earlier. So they must come from each step's own arrival times.

At first we did not build that, fearing a control loop inside the commit protocol. That was a wrong
guess. The leader's standing already reaches every machine before a step, and is fixed for the
attempt, so the weights ride in it as one byte a machine. They need no ledger entry, since a new
leader makes a new view and starts from equal. `protocol/leader/slice_shares.py` is 60 lines.

| Signal | Why it does or does not serve |
| --- | --- |
| Each machine's own time to finish | Blames the wrong machines for a slow sender, which finishes first while all others wait for it |
| When each owner's results reached the others | Misses a slow receiver, whose small slice still goes out on time |
| **The later of the two, as medians over the matrix of arrivals** | Finds both. It costs M numbers in each vote, so it stops at 64 machines, where the direct exchange does |

A machine with time to spare gives no signal, so weights also drift back towards equal, by 3% a change.

| p50 ms, 64 MiB unless said | Equal | Learned | Gain |
| --- | --- | --- | --- |
| 64 machines with no cap, back to back | 554 (p99 775) | 467 (p99 524) | 1.19x |
| 16 namespaces at 500 Mbit/s, one at 250, 16 MiB | 1,185 | 852 | 1.39x |
| The same, all at 500 | 664 | 664 | none |
| 8 namespaces at 1 Gbit/s, 8 MiB, one sends at half of that | 245 | 174 | 1.41x |
| One receives at half | 247 | 182 | 1.36x |
| None is slow | 138 | 140 | 0.99x |

Each is one run, and the namespaces shared busy cores (`experiments/uneven_links.py`; for equal
slices, raise `_STEPS`). Weights settle in about 12 steps. On the 64 machines they ranged from half to
1.3 times equal.

What is left there is noise. With equal slices the same three machines were last in nearly every
step. With learned ones the last machine changes from step to step, about 90 ms after the median
arrival at 360 ms, and no weight can foresee that. Send buffers of 96 and 256 KiB gave 506 and 472 ms,
and chunks of 128 and 512 KiB gave 506 and 474, so those stay. The network's tunnels took as much CPU
as two agents. Twelve times two-level Gloo would be 302 ms, which is less than the wire needs.

**Spares as owners** make a step 1.56x faster, which is 1.43x faster than any ring could be. But
they double the machines, so each step costs 28% more, even with no compute in it. A spare that owns
a slice is also no longer a spare: its death would cost a retry. The one or two spares of a usual job
could take over only a few percent of the traffic.
