# Slots in lots

## The problem

[A real pool of 128](real-machines.md) took 3.8 s for a calm step. With a few machines missing it took 5.3 to 6 s, and an attempt after a cover took 2.8 s at first and 6.7 s later.
Losses came faster than that, so steps were begun again and again.

Counting the routes showed why. Sixteen slots are one subtree, and so one vector to send. Seventeen are two. Each missing machine gave one odd slot to sixteen others, and each wave did so again.

## What was built

Slots are dealt a *grain* at a time, both in an even split and in a cover. The leader takes the largest power of two whose further compute is under a quarter of an exchange, and at most half of a machine's share.
It assumes that a machine's workers share one processor, so a wrong guess costs half a vector's time. A machine that got an odd lot in the split covers last. Sharded jobs keep single slots, since their subtrees leave beside the compute.

These are vectors for 2,048 slots on machines of four workers, in nested teams of eight, counted from the routes. Half of the absent ones left in waves of one.

| Machines; absent | Busiest link, single slots | Lots of 4 | The mean link, single | Lots of 4 | Most slots, single; in lots |
| --- | --- | --- | --- | --- | --- |
| 128; 1 | 3.51 | 2.87 | 2.15 | 2.01 | 17; 20 |
| 124; 1 | 4.37 | 2.98 | 2.69 | 2.15 | 18; 20 |
| 121; 4 | 7.52 | 3.73 | 3.75 | 2.53 | 18; 20 |
| 120; 8 | 7.05 | 4.07 | 5.22 | 2.89 | 20; 20 |

With one machine of 64 missing, 512 slots and teams of 32, lots of 4 keep the busiest link under 2.2 vectors, where single slots took 2.45.

On real machines, the share of the calm rate at a departure every 5 s was 22% without lots and 31% with them. Those are single runs on different machines, with other changes between them.

## What failed

- Lots in covers alone left 5.5 vectors in the last row, sent and received on average. The split's odd slots remained, and a lost machine's went to one taker each time.
- Choosing takers by their subtrees alone gave the same gain, but it would hand slots to a slow machine that has few.
- The forecast for slow machines already counts subtrees. But it learns nothing while any machine follows, which under churn is always.
