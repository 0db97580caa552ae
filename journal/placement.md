# Where the pieces of sharded state lie

**The problem.** Each piece needs `copies` holders. Four wishes pull against each other: machines that go at once should
seldom take all copies of a piece, loads should be even at any number of machines, a change should move little, and the ledger's
entry should be small. The figures are from `experiments/placement.py`: 768 equal pieces, three copies, 22 to 32 machines.

| Option | Copysets at 32 machines | A piece is lost when 6 go |
| --- | --- | --- |
| Each piece on any three machines | 709 | 95% |
| One ring, with each machine and its next two | 32 | 11% |
| **Circles of three, and one of up to five** | 14 | 5.5% |

Scattering would move the least, since every survivor takes a little of a lost machine's load. But the large target loses six
machines at once in a bad hour, and then it nearly always replays. Disjoint triples alone would leave one or two machines
idle. So the machines that are left over join the last circle, which is a small ring.

**What circles cost.** The least that a change must move is what the lost machines held, or what the new ones are to hold.

| Change | Moved, over the least: mean | Worst | Most that one machine fetches, in shares |
| --- | --- | --- | --- |
| A spare replaces one | 0.99 | 1.00 | 1.02 |
| One goes | 2.29 | 2.52 | 0.98 |
| One comes | 1.85 | 2.62 | 1.03 |
| Six go | 1.37 | 1.56 | 0.92 |
| Six come | 1.00 | 1.08 | 1.04 |
| Twelve go | 1.12 | 1.28 | 1.00 |
| 24 come | 1.00 | 1.04 | 1.06 |

A change by one machine misses the goal of "little more than it must". A circle that is one short takes a machine from the
large circle, or is dissolved, and each machine that changes circles fetches a whole share. That is about a tenth of the state,
and no machine fetches much more than its share, during one step's compute. The fullest machine had at most 1.06 shares.
That first design is now `experiments/circles.py`, and circles remain only as the first placement.

## Mending

Circles of any size from three to five looked like the cure. On paper, a circle of three that loses a machine still moves 1.8 shares to merge
with another, so they were not built. The cause is general. A lost share must go to at least 1/*slack* machines, if none is to hold more than
1 + *slack* shares, and each of them makes a new copyset. `experiments/mended_placement.py` walks a pool between 22 and 32 machines, gives the lost
copies away directly, and dissolves the smallest copysets above a limit:

| Slack | Copysets allowed a machine | Moved over the least: one comes | One goes | A piece is lost when 6 of 32 go |
| --- | --- | --- | --- | --- |
| 5% | 1 | 5.36 | 2.44 | 10% |
| 5% | Any | 1.57 | 1.00 | 26% |
| 10% | 1 | 2.25 | 1.41 | 12% |
| 20% | 0.5 | 7.76 | 5.30 | 7% |
| 20% | 0.75 | 1.24 | 1.26 | 10% |
| 20% | 1 | 1.07 | 1.10 | 11% |
| 34% | 0.75 | 1.03 | 1.11 | 8% |

The last column has few samples. The product takes 20% and 0.9, and dissolves a copyset only if one further copy of each piece does it.
`experiments/placement_walk.py` has both designs through 400 changes. Its chance is an upper bound from the count of copysets:

| Machines, zones | Moved over the least: one comes | One goes | The fullest holds | The busiest owns | 6 of 32 lose a piece |
| --- | --- | --- | --- | --- | --- |
| 22 to 32, one: circles | 1.90 | 2.30 | 1.01 | 1.01 | 4.8% |
| mended | 1.14 | 1.09 | 1.18 | 1.05 | 10.3% |
| 22 to 32, two: circles | 2.26 | 2.64 | 1.01 | 1.01 | 4.8% |
| mended | 1.15 | 1.12 | 1.18 | 1.05 | 10.7% |
| 22 to 32, three: circles | 2.24 | 2.50 | 1.01 | 1.01 | 4.8% |
| mended | 1.49 | 1.31 | 1.19 | 1.05 | 10.9% |
| 4 to 9, one: circles | 1.45 | 1.58 | 1.00 | 1.00 | |
| mended | 1.12 | 1.06 | 1.18 | 1.01 | |

So half as much moves, and that costs up to a fifth more memory for pieces, and twice the chance of a replay after a long churn. At one such loss an hour and five
minutes a replay, that is 17 s an hour. Owners stay nearly even, since any holder can be one. With three zones a piece is kept in all three, which moves more.

**Machines that come together.** At first each took copies from another copyset, and the many new copysets were then dissolved. Eight newcomers
moved 1.5 times the least. They now make up copysets of their own.

**Memory before zones.** A machine that was alone in its zone kept its pieces while the pool grew, at up to 2.1 shares. It now gives them up.

**The weakest first.** A new holder asks first for the pieces that the fewest machines have. A job that is left with one holder saves at its next step.

**In the ledger** a placement is a table of copysets and a byte for each piece. The view also lists who has the pieces that
must move. A machine that still has an old copy, by the roll call, is the first choice for a missing one.

**A wrong guess.** The cut was to be part of `Start`. But `samestep.torch.train` is called after `join`, when `Start` has
been recorded. So workers declare the cut as their loop begins, the first commit records it, and at step 0 each agent works
out the same placement by itself.
