# The large target on real machines

**The questions.** The target needs 15 machines of 16 GiB, which is twice what one host has. So only real machines can say:

1. Does a machine stay within 16 GiB at 1.6 billion parameters and 288 slots, from the start through a checkpoint?
2. Which waits and time-outs break when a state takes minutes to move and a step takes a minute?
3. How long is a step over real links, and what do a notice, a loss and a newcomer cost at that size?

## The first run, at a5b5c5d3

One run of `benchmarks/large_machine.py` with `round_sums`, `balance` and `--pool 15-32`, on AMD EPYC virtual machines with four cores and 15.68 GiB. Their network is tunnelled through
their own cores. The compute was simulated, with real gradients of 3 GiB and real AdamW. SeaweedFS and the coordinators shared three more machines, and three others gave it disks.

| On 15 machines | Seconds | The machines' peaks, GiB |
| --- | --- | --- |
| The start and step 0 | 309 | 10.5 to 12.5 in its first three minutes |
| Step 1, beside a checkpoint of 21 GiB | 265 | 14.5 to 15.4 |
| Step 2 | 267 | 13.7 to 14.3 in one half minute |
| Step 3, with a change of leader near its start | 287 | 15.1 on the two that we looked at |

So it trained, at 13.5 steps an hour, where the arithmetic had promised about 25. A slot that was to take 3.5 s took 10.8, much of it in the kernel. A machine sent about 30 GB a step, in bursts, at 130 MB/s on average.

**Growth killed it.** Seventeen more machines started in the background, and the job took them in after step 3. Within 40 s the kernel had killed most donors' workers for lack of memory. Each replacement needed another donor.
The job went back to step 1, which was still its last checkpoint after 13 minutes. That replay, on 32 machines, ran out of memory too, again and again: 35 views in six minutes, and no step.
Nothing wrong was committed, but the job would never have gone on, and it did not say why.

**Our wrong guess** was that a rehearsal at a sixteenth of the size would show the peak. It had no growth, and its limit was only stated, so nothing died when the budget was wrong.

**A mistake in the set-up.** The store's gateways starved the coordinators beside them, which cost four changes of leader. A sharded step that has sent its gradients must compute them again after one.

## The second run

**The question.** The budget has been mended on one host, where nothing dies of it. Do growth to 32 machines, a notice, a loss and a replay now fit?
