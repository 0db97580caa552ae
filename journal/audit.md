# Auditing slots

**The problem.** One machine of four scaled an element of its gradients by 1,024, and the job exited 0 ([faulty hardware](faulty-hardware.md)). Only a new worker's slot was ever
computed twice. `docs/audit.md` says what users get. The options below were weighed on paper, but for those that have numbers.

## Sampling

| Option | Verdict |
| --- | --- |
| One (slot, auditor) pair at a time, named by the directive | The first plan. But a step waits for its busiest worker, so one repeated slot costs as much as one on every worker. At 1% of the rate, 512 workers with a slot each would be checked once in 51,200 steps |
| Every worker repeats a slot in the same step | Chosen: once in 100 steps at any size, for the same time |
| The leader lists the pairs | It does not know the layout under `balance`, and the directive would grow with the job. It sends a turn, and each member derives the pairs from the layout |
| Idle workers audit at every step, for free | Not free on a shared host, nor for the holder, which hashes. They are used first, and charged alike |
| 2% as the default | A repeated slot has no read-ahead. 1% leaves a factor of two |

A repeat is the proofs' `StandIn`, with any slot. It runs before the worker's own call, and ends at its first wait for a result. It hashes each contribution where it lies, and adds
nothing up, so it asks for no room. A proof's `Work` has a digest for each key, which for a whole step of 288 slots and thousands of pieces is too much. An `Opinion` has one for each *stage*, which ends
at a wait for a result. Stages are named by their keys, so two runs that wait at different places are compared only where they have given the same. A slot passes only if half of its bytes were compared.

Memory, with `large_job.py --millions 50 --dtype bfloat16 --slots 16 --steps 4 --copies 2 --simulate 0.2 --balance` on four machines, sampled as `large.py` does: the fullest
machine took 1,168 and 1,140 MiB in two runs with `--audit 0`, and 1,150 in one with `--audit 1`. That program has no activations. These and the figures below are from when a repeat ran last.

## The third opinion

The retry has **every** slot on three machines, and not only the disputed one. That is the control. If ranks have data of their own, two auditors that both lack it agree, and would outvote
a sound holder. With all slots, every holder is outvoted, and so none is blamed. It also means that a machine which is wrong one time in four cannot slip another slot into the retry.

The first attempt's opinions are kept, or an error that came once would have no author. Only an opponent of the same attempt can outvote. Two faulty machines at once may end in exit 4, which is the safe side.

The doubt is an entry of the ledger. In the leader's memory it would be lost at an election. And `Directive.void` is only in one roll call's directive, which a slow member may never hear. So a count rises
with each view of a doubted step, and members forget their results when they see it rise.

## Odd steps

Hashing every slot always would name the author of a single large error, but takes a pass over each gradient and the drafts' fused sum. So an odd step is thrown away, and its retry is audited whole.
An error that came once is kept out, and its machine is not known.

The norm is by dtype. By key it would grow with the keys, and in total a loss would drown the gradient. Each machine measures its own share of each sum, and an owner its pieces.

Nothing knows of `GradScaler`. False alarms are rationed instead, which also serves a program whose sums always hold `-inf`. A check that changes the result is not counted.

## Wrong guesses

- A repeat first ran after the worker's own call, and read its results, so that later contributions were audited too. An independent test showed the price. It overwrote a buffer that the real call had returned, which got a sound
  machine convicted. And an average that the step function kept of its results moved twice on every rank alike, which changed the model in silence. A counter of calls did so too, so a worker now repeats nothing if the loop uses data that the step function changes. That sees only the first step, so `job.steps` also has no default audit.
- I let an audited step take twice the usual time before a late machine is covered, and counted such steps among the usual ones. The simulator's program diverges, so six of its first 25 steps were checked whole, and a paused
  machine was no longer covered at all. Lateness now goes by unaudited steps.
- The issue takes any worker of a sharded job to be able to compute any slot. Without `balance` or `--pool` nobody has said so. I first audited such jobs anyway, unless the step function read
  carried data, and gave up with a warning if every rank differed. An independent test broke that guess three ways, in jobs with no fault. A counter in the step function that was first read at step 110 had counted the repeats, and
  gave **another model in silence**. A generator for each rank gave exit 4. A term that only rank 0 adds got a sound machine named. Those jobs now need `--audit`.

## The cost

`benchmarks/audit_cost.py`, six pairs of runs in turn on one 32-core host, at 7dbaf1c3. **The host's noise is larger than the limit of 2%, so these do not show that it is met.**

| Options | Steps a second | The default against `--audit 0`: median, worst, best |
| --- | --- | --- |
| `--steps 250` | 20 to 27 | -2.8%, -10.6%, +1.4% |
| `--steps 2000 --mib 0.01 --products 0 --slots 3` | 144 to 248 | -6.1%, -16.0%, +8.6% |
| `--steps 100 --mib 32 --products 0 --slots 4 --machines 4` | 14 to 17 | -1.8%, -8.0%, +9.8% |
| `--steps 100 --shard` | 4.4 to 5.7 | -1.6%, -3.7%, +16.0% |

Within one run the noise cancels. In single runs on a busy host, audited steps added 0.52%, 0.19% and -0.02% to the time of the first, the sharded and the tiny job. The norm is measured at every step, so that does not show it. With it
turned on and off every five steps in a copy of the source, it added 2.0% and 0.1% to the tiny job's median step, in two runs there.

On an idle 32-core host, at 37d23d3e, three pairs in turn gave these steps a second, without and with the default: 24.55 and 24.18, 24.39 and 23.69, 25.21 and 24.71. That is 1.5% to 2.9%, of which repeats took 0.75%.
With `--shard --steps 300` they gave 5.30 and 5.45, 5.16 and 5.30, 4.92 and 5.24.

The repeat was rebuilt after that. At ffe12462 three more pairs met a busy host: 25.18 and 20.74, 25.31 and 25.14, 24.89 and 23.79. The second had almost no waiting for cores, and the others had much.
Repeats took 0.64% to 0.72% of each run.

Jobs without audits took turns at 2589f077 and 37d23d3e, three times. The median step of 64 MiB from 8 workers was 17.4 ms in both (16.1 to 19.1, and 17.3 to 18.5). That of 4 KiB was 4.6 ms (4.5 to 5.4) and 5.0 (4.5 to 5.1).

## Steps until detection

Four machines had 32 slots under `balance`, at the default. From step 30, one of them changed the last bit of one element in a random quarter of its calls. In four runs on a busy host it was named 4, 8, 31 and 38 steps after the first
step whose sum it had changed.
