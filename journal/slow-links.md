# A slow link in a sharded job

**The problem.** On [32 real machines](where-the-time-goes.md) the median link had 330 MB/s and the slowest 103. Every machine sends every owner its gradients, and every machine owned as much. So all waited for the slowest.
`balance` saw only the slots' times, and took no account of links.

**The aim** was that a third of a link costs under a tenth of a step. **Once owners and slots have moved, it costs about a sixth on nine machines, where it cost over four fifths.** The last section says where the rest goes.

## The design

| Part | Where | |
| --- | --- | --- |
| Measuring | `member/link_meter.py` | Each vote has the rates at which partial sums left and came |
| Judging | `pace/rates.py` | A link is as fast as the better of its last two steps. It turns slow below 0.65 of the usual rate, and well above 0.8 |
| Owners | `pace/links.py`, `recovery/shards.py` | A planned view reorders copysets, so that loads follow speeds. No state moves. It is not made if fuller owners would halve the width |
| Slots | `pace/counts.py` | The forecast follows each subtree through its machine's own link. At a third, nine slots in two or three subtrees become four in one |
| Passing on | `Links.spared` | A slow machine's slice is its speed squared. This matters only in nested teams, since within one team the owner sends a difference to all. Its gain was not measured |

Owners change once the forecast loss has added up to 0.15 of the slots' time, and to 2 s. That doubles with each change. So a long step acts at once, and short ones only on a lasting sign.

**The rate.** A slow peer makes a fast machine's transfers long too, so neither a phase's time nor the busiest connection tells whose link is slow.
But a slow link keeps *all* its flows busy, and a slow peer only one. So the rate is what all flows carry in the median flow's busy time. It needs no probe, and no table of pairs.
On real links with a third of the usual rate it gave 5 to 11 MB/s after step 0, beside 21 to 29 coming in on the others.

## What it gains

Real processes, in `benchmarks/large_stand_in.py --machines 9 --copies 3 --millions 32 --clock 3 --gib 23 --slow 0.33`. "Before" is the same code with the meter silenced.
They ran in turn on four cores of a host with a load of 50 to 80, which lengthens every figure. These are the median steps after the first, in the target's seconds, and runs of one length all had one digest.

| Steps 1 and 2 | Runs |
| --- | --- |
| Even links | 52.7, 54.8. Earlier, 52.7 and 61.4 |
| A third, before | 97.9, 97.0, 99.2. Earlier, 96.2 and 97.1 |
| A third, after | 62.2, 62.4, **96.4** |
| The same, with the lower of two slow rates (below), and not in turn | **94.8**, 61.7, 61.8 |

**In two of six runs the slots had not moved by step 2,** although the owners had. Step 0 had given the slow machine's rate out as 12.6 and as 81.5 MB/s, for about 9, and the better of two steps counts.
The first case is mended. In the second, steps 1 and 2 measured it rightly, so by the rule its slots move for step 3. Those runs ended before that, so this was not seen.
The likely mend is to let a new link's second step replace its first.

The simulator has links with the target's proportions (`tests/simulation/slow_links.py`). These are means of steps 1 to 7, on six machines with nine slots each and three copies. With even links a step takes 44.1 s.

| One link | Before | After | Its slots |
| --- | --- | --- | --- |
| A third | 66.3 | 51.4 | 4 |
| The same, moving only owners | | 62.3 | 9 |
| The same, moving only slots | | 63.5 | 4 |
| A half | 53.5 | 47.4 | 6 |
| A tenth | 152.5 | 84.4 | 0 |
| A third, only coming in | 63.2 | 49.2 | 9 |
| A third, only going out | 64.3 | 48.8 | 4 |
| A third, and another of 0.4 | 69.2 | 55.3 | 4 and 8 |
| A third, without `balance` | 80.5 | 75.1 | 9 |
| A third, with one copy, where no owner can change | 60.3 | 56.0 | 4 |
| None, but all vary by 20% from step to step | 45.7 | 45.7 | Nothing changed |
| Likewise by 35% | 52.9 | 49.6 | Slots changed, and no owner. The draws differ, so this is no gain |

Either half gains little alone, since the slow machine then holds up the step by its other direction. On 32 simulated machines, steps 1 to 3 took 44.7 s with even links and 49.2 with one at a third, after a first step of 65.
The simulated program takes no norm in every third step, which hides some of the tail, so that tenth is too kind.

## Wrong guesses

- **One usual rate for each direction.** In a real first step the fast senders' flows took turns, and their rates came out at 33 to 97 MB/s on links of 25. A sound machine then seemed slow. What one sends another receives, so the usual rate is now the lower of the two medians.
- **Ownership in proportion to speed.** A holder gets its pieces' sums whoever owns them. Taking that off its speed first gave 50.1 s for 52.6 on six simulated machines, and 48.3 for 47.6 on twelve, over three steps.
- **A machine that owns little can still be measured.** With one piece left, its rate in was its senders' queues, and it stayed slow after its link was well. Now such a rate can only clear it, and so can its rate out. A link that shows nothing for 64 steps is tried again.
- **Each direction by itself.** A rate errs only upwards, so a link that is slow both ways is now forecast to send at the lower of the two.
- **Patience as a part of the step.** The first step includes the program's start, so one real run waited for a second step, which took 87 s.

## Where the rest goes

In one real run the slots ended after 42 of the target's seconds, the norm came at 50, and half of the machines had voted at 54. The slow one voted at 59.

| Cost at a third | At the target, by arithmetic | What would remove it |
| --- | --- | --- |
| Five slots go to machines that already have nine | 3.5 s, or 8% | Nothing, if the slots divide evenly |
| The slow machine must receive every difference before it votes | 4.5 s, or 10% | To leave it out of the job, or to let it vote without them |
| Its two fellow holders own 1.3 to 1.5 shares | Up to 3 s | To move its pieces away too, which would also help with one copy |

So while the machine stays in the job, a tenth is out of reach at the target's size. Leaving it out would cost only the first line. A spare takes over from a machine that computes slowly, but not yet from one whose link is slow.

The rates are not in the ledger, so a new leader pays one slow step to learn them. Steps in which state or pieces move [were made to count later](the-real-tail.md#learning-under-churn), after a run on real machines.

**Tests.** `tests/faults/test_slow_owner.py` has real links, and fails with the meter silenced. `tests/simulation/test_slow_link_stories.py` also moves owners amid random faults.
With such jumping rates, 64 seeds each of `shards`, `holders` and `churn` made 1,087 changes of owners, and broke no check.
