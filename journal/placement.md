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
and no machine fetches much more than its share, during one step's compute. Circles of any size from three to five should move less,
and have up to as many copysets as the ring. That was not built. The fullest machine had at most 1.06 shares.

**In the ledger** a placement is the order of the seats and a byte for each piece. The view also lists who has the pieces that
must move. Pieces go to the copyset that *has* most of their copies, by the roll call, and not to the one that was meant
to have them. So a move that a fault cuts short is not begun again.

**A wrong guess.** The cut was to be part of `Start`. But `samestep.torch.train` is called after `join`, when `Start` has
been recorded. So workers declare the cut as their loop begins, the first commit records it, and at step 0 each agent works
out the same placement by itself.
