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

**They do.** It was one run of feeffe55, with the coordinators on machines of their own, and six for the store. It made 34 steps an hour on 30 to 32 machines.

| Step | Machines | Seconds | What happened |
| --- | --- | --- | --- |
| 0 | 15 | 255 | The start |
| 1 | 15, and 17 that enter | 517 | Two ranks in turn missed the deadline, of 60 and then 120 s, and each time the step began again |
| 2 | 32 | 131 | A checkpoint |
| 3, 4 | 32 | 103, 98 | A machine got notice in step 4, and left a few seconds after its commit |
| 5 | 31 | 115 | A checkpoint |
| 6 | 30 | 166 | A machine was killed after 52 s |
| 7 | 30 | 113 | All were killed after it |
| 2, 3 again | 27 | 170, 113 | They came back with empty disks, and the job replayed by itself. We ended it there |

The digest after three steps was that of the first run, which had 15 machines throughout. No process ran out of memory, and the peaks were 13.6 to 14.9 GiB.

**What is left.**

- A step takes twice the 51 s of the arithmetic. In the first run a slot's own time was most of that gap. Each gradient gets fresh pages, which seem dear on virtual machines, and a worker that waits for room does not overlap its sending. Neither was profiled.
- The deadline is 60 s, and a donor computes nothing while it gives 3 GiB away. A retry then throws away all that was sent. This has no test yet.
- The replay began at step 2, though `status` listed a checkpoint of step 5. We did not find out why.
- The replay kept the 27 machines that had come first, and left five as spares.
- The default float32 sums, real compute, a peer and a bad hour were not run.

## A rehearsal on 8 machines

**The question.** Where does a step's time go on these machines? One host cannot say, since its pages and its network cost far less. Eight machines with one copy of the
state and 72 slots each do a machine's work of the target: nine slots, 3 GiB of weights, and about as much state.

**The next question.** Do [the changes that followed](fresh-pages.md) hold there, in time and in memory? Two such groups run side by side, one with torch's huge pages.
Then 15 and 21 machines run the whole target with checkpoints, since those sizes leave the least memory to spare.

That page has the answers. One more came out: on 21 machines a step took 126 s, of which 13 went to the last sums and 23 to the new weights. One machine sent at a third of the others' rate, and its host
took much of its cores' time. `balance` moves slots away from such a machine, but not pieces, and it must still receive all the weights.

## The release's runs

**The questions.** How many steps does the target make in a bad hour on 32 machines, with nobody stepping in? Does a fixed pool of 32 others get the same digests, and how fast?
The seed is 6, the first at which the pool is either empty or has the 15 machines that the state needs. The wide target runs once beside them, on 64 machines.

**The answers, at 2efc7165.** [The manual](../docs/performance.md#16-billion-parameters) has the figures. Both goals are missed. The fixed pool had `--pool 32-32`, and was ended after 24 steps, when the other could no longer
reach it. The two shared 14 machines of SeaweedFS and three for coordinators. The digest after three steps is that of the two earlier runs, so nothing since has changed a bit.
No process ran out of memory or exited unasked, but the bad hour's peak of 15.48 GiB left only 0.2 to spare.

The fixed pool's mean step was 80 s, against about 107 at feeffe55 on other machines. In one step the slowest rank computed for 63 s, where the simulation asks for 31.5, and the sums and weights then took 12.

| Minute | The bad hour | Seconds for each new step |
| --- | --- | --- |
| 0 to 29 | Five joins and four leaves with notice, on 24 to 32 machines | 77 to 105, so these cost little |
| | Three unwarned losses | 163, 169 and 331, the last of which also met the notice to all |
| 29 to 41 | All left with notice, and saved. 17 came back with empty disks, and replayed one step. The pool grew, and lost six | 693 |
| 41 to 60 | One was lost, and then half. A piece had no copy left, so 15 machines replayed from step 14 | 928 and 157 |

**Why the second half made so little.** By the budget, below 21 machines, or with the uneven shares that follow a change, a machine has room to add only two slots at once. It then sends twice the bytes, and little of that beside its compute, so a step takes
about 200 s. The changes came 140 s apart, and each unwarned one discards all the work of the step. Keeping the owners' finished subtrees across a view would mend most of that, and was not tried.

**The wide target** ran on 64 other machines during the bad hour's first minutes. It took 2.1 and 2.4 times the wire's time, where the goal is 1.25, and had 5.6 and 6.5 times Gloo's speed. It beat bare sockets, probably because the leader gives slow
machines smaller slices. The rehearsal on 8 machines took 460 ms, against Gloo's 984 and the bare sockets' 432. It also found that `gpt_job.py` no longer ran, and that a second job on the same hosts did not start.
