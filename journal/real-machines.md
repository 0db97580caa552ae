# The redesigns on real machines

## The questions

1. How long is the rebuilt large step on 32 machines, and where does the rest go? The stand-in takes 50.4 s for an aim of 48, and 60 s once the host's cores carry the target's load.
   There all machines share one host's cores and memory, and pages and links cost little. So it cannot say what to mend next. 0.6.0 runs on the same machines, since their hosts' load varies by the day, and gives the digests.
2. What share of its calm rate does a pool of 128 keep, when a machine goes every 20 s or every 5 s? One host holds 48 agents with tiny vectors, and has no links.

The smallest clusters that answer are the targets' own.
3. Do the new saves, losses and resumes hold at full size, in time and within 16 GiB? One host has a sixteenth of the model. A quarter of seed 21 asks that before a whole hour is spent, since it loses all machines early and comes back on 16.
4. How many steps does the bad hour of seed 6 make, with a fixed pool's digests? And how fast are 15 machines?
5. Does a pool with its own coordinators hold at 500 machines, through churn and a killed leader? One host fits 48 agents, and the simulator has no sockets and no store.
6. Do [lots](grain.md) raise the shares of the pool of 128? They were only counted.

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

## The bad hour, and its fixed twin

Both were e2d974e0, on 32 machines each, and shared a store of 32 small ones. The pool chose its own checkpoint period. The twin was ended after 28 steps, at minute 36.
In the hour's last three minutes, 131 machines for another run were set up beside it.

| | 0.6.0, on other hosts | e2d974e0 | Aim |
| --- | --- | --- | --- |
| Steps in the bad hour | 18 | **21,** without step 0, which was committed 2 s into it | 50 |
| For each live machine, of which there were 25.5 | 0.71 | 0.82 | |
| The twin's steps an hour; for each machine | 45 | 44; 1.39 | 75 |
| The peak in the bad hour; in the twin, GiB | 15.5; 15.0 | 15.4; 14.5 | 14; 12 |

`diff` found all 22 steps equal to the twin's. Nobody stepped in, and no process exited unasked.

| Minute | What happened | Seconds for each new step | Slots added at once |
| --- | --- | --- | --- |
| 0 to 29 | Calm on 32 | 87, 70 | 4 |
| | 24 to 29 machines, with joins and notices | 88 to 146 | 4, but 2 in a step that took two newcomers in |
| | Three unwarned losses | 168, 127, 142 | |
| 29 to 36 | All left with notice and saved. 17 came back after 90 s, and replayed one step | 486 | 2 |
| 36 to 42 | Six were lost, and 13 came | 176, 150 | 2 |
| 42 to 51 | One was lost, and then half. A piece had no copy, so 15 machines replayed one step | 544 | 2 |
| 51 to 60 | 13 came in two groups | 196, 330 | 2 |

**The recoveries are mended more than the steps.** The loss of all took 486 s for 693, the halving 544 for 928, and each replayed one step. But the hour is lost in steps that meet no fault:

1. **From minute 29 on, every step added two slots at once,** also on 27 and 29 machines. Each was the first of a view that took machines in, and the budget then gave that width, probably since the old holders still have their pieces. That doubles the bytes.
   Arrivals came about once a step, so the pool never settled. Step 21 took 330 s on 29 machines, and is not traced.
2. **Steps on 24 to 29 machines took about 105 s,** where the limit is near 55, and a rehearsal took 71. [The senders' room](the-real-tail.md) has no slack there, so one slow link stalls all.
3. **Saves came in every step** of the last quarter. Each counted only at its step's end.
4. **The hosts were busy.** They took 12% of the twin's mean machine's time, and 29% to 53% of the slowest's, where the first calm run lost 5%. That explains only part of the twin's spread (correlation 0.5).
   Its seven steps from minute 24 to 32, in part of which the other pool was small or away, took 56 to 68 s, and the others 68 to 115. So the two may have slowed each other.

| The twin's mean seconds until a machine | Half | The last |
| --- | --- | --- |
| Begins its slots | 5.3 | 6.9 |
| Has computed them, in 35 s and 8 s of waiting for room and additions | 49.9 | 56.1 |
| Has sent its partial sums | 65.7 | 73.0 |
| Has voted | 80.1 | 80.9 |

Slots began at 1.8 s in a plain step, and at 4 to 10 s in a step that saved and in the next, since each begins with a pause that waits for the slowest machine. The twin saved in 8 steps of 27.
We cannot say whether the later changes helped a calm step: 7e2f72ae made 53 steps an hour, on quieter hosts and with one save.

## 15 machines

Side by side, 0.6.0 made its first commit after 452 s, and no other in the next 150. e2d974e0 made it after 235 s, and two more steps in 183 and 160 s. That is 21 an hour, for an aim of 38. Its peak was 14.4 GiB.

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

With lots, 3e69c06b ran the same schedule on yet other machines, beside the two pools of 15. It made 800, 630 and 248 steps an hour, which is **79% and 31%.** All 8,436 logged states were right.
The last figure is 11 steps for 9, so one run shows little. A try after a cover still took 4 to 6 s, and most were met by the next loss. To reach 60%, the survivors' sums must outlive a cover.

## A pool of 496 with its own coordinators

No larger cluster could be had. **It made no step in three minutes,** at 05d1b721, and we ended it. The machines' looks at the shared folder saturated a store of four small machines.
480 had joined after 40 s. Then the set of coordinators was taken for gone, though its leader lived, and all began again. So churn and a killed leader were not tried at this width. [The mend](bugs/a-wide-pool-floods-its-store.md) has not run there.
