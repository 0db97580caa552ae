# The redesigns on real machines

## The questions

1. How long is the rebuilt large step on 32 machines, and where does the rest go? The stand-in takes 50.4 s for an aim of 48, and 60 s once the host's cores carry the target's load.
   There all machines share one host's cores and memory, and pages and links cost little. So it cannot say what to mend next. 0.6.0 runs on the same machines, since their hosts' load varies by the day, and gives the digests.
2. What share of its calm rate does a pool of 128 keep, when a machine goes every 20 s or every 5 s? One host holds 48 agents with tiny vectors, and has no links.

The smallest clusters that answer are the targets' own.
3. Do the new saves, losses and resumes hold at full size, in time and within 16 GiB? One host has a sixteenth of the model. A quarter of seed 21 asks that before a whole hour is spent, since it loses all machines early and comes back on 16.
4. How many steps does the bad hour of seed 6 make, with a fixed pool's digests? And how fast are 15 machines?
5. Does a pool with its own coordinators hold at 500 machines, through churn and a killed leader? One host fits 48 agents, and the simulator has no sockets and no store.

All machines were AMD EPYC virtual ones, whose network is tunnelled through their own cores and whose hosts were busy. Coordinators and SeaweedFS had machines of their own, except in the fifth run. Every figure is of one run.

## The calm large step

Both ran on the same 32 machines, one after the other, with a checkpoint every 300 s. `diff` found the four steps that both made equal.

| | 0.6.0 | 7e2f72ae |
| --- | --- | --- |
| From the launch to the first commit, s | 183 | 142 |
| The next steps, s | 113, 115, 103 | 57, 64, 75, 99, 61, 61, 65, 64 |
| Steps an hour | 33 | 53 |
| The highest peak, GiB | Not recorded | 14.2 |

| Mean seconds until a machine | Half | The last |
| --- | --- | --- |
| Has applied the last update | 3.0 | 6.6 |
| Has computed its slots | 38.7 | 48.4 |
| Has the norm | 54.5 | 54.5 |
| Has the new weights | 59.4 | 63.9 |
| Has voted | 60.3 | 68.2 |

So the slots are mended: they took 33.8 s for 31.5, where [0.6.0 took 46.5](where-the-time-goes.md). The rest is a wait for two or three machines whose hosts took their cores, and one vote that waited 35 s for the store.
That led to [the shorter tail](the-real-tail.md), and to saves that wait on the local disk.

## Two rehearsals with faults

| Commit | What happened | What it led to |
| --- | --- | --- |
| 3348f6d6, seed 21 | Steps of 81, 138 and 99 s on 26 and 25 machines, with one loss. All then went, and the resume began at step 1 though step 3 was saved | [A comparison before a change](bugs/checkpoint-unusable-after-a-change.md) |
| bf7c75fe, recorded | 71 and 72 s on 26 machines. After a loss, 129, 93 and 102 s. The pool saved in four steps of five | The loss had left one machine so full that all added two slots at once, not four. [Placement](sharded-losses.md) now keeps that width, and [the period](checkpoint-period.md) counts what a save takes from its step |

The wrong guess both times was that one host's figures would carry over. There a save costs almost nothing, and memory is only stated.

## The pool of 128

It had 512 workers, 2,048 slots and 64 MiB, as in the run of 0.6.0, which was on other machines. All 8,702 logged states equalled a serial sum's.

| A departure every | 0.6.0: steps an hour | 7e2f72ae | Its share | Aim |
| --- | --- | --- | --- | --- |
| Never | 800 | 920 | | |
| 20 s | 562 | 698 | 76% | 85% |
| 5 s | 135 | 202 | 22% | 60% |

On one host the shares had been near 80% and 70%, with tiny vectors. Here the exchange is most of a step, and a cover begins it again.
A silent machine was covered after 2 to 3 s. The next try then took 2.8 s with one machine absent and up to 6.7 s with several, while unwarned losses came about 8 s apart.
The growth came from odd slots, and led to [lots](grain.md). Two overdue checkpoints were each spoilt by a loss, one newcomer held a step up for 9 s, and one live machine was covered for nothing.

## A pool of 496 with its own coordinators

No larger cluster could be had. **It made no step in three minutes,** at 05d1b721, and we ended it. The machines' looks at the shared folder saturated a store of four small machines.
480 had joined after 40 s. Then the set of coordinators was taken for gone, though its leader lived, and all began again. So churn and a killed leader were not tried at this width.
