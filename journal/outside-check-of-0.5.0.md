# The outside check of 0.5.0

**The problem.** The check knew neither keepers nor the first state in `join`, and its pool's model had under 1 MiB.
It now has the rules `carried` and `first`, and `--large`. [Its README](../tests/promises/README.md#what-nothing-here-checks) lists the promises that it still lacks.

Both new planted faults break their rules. The first try for `carried` did not: it lost all machines under `--recover lossy`, and the checkpoint rightly restored the data. It now kills rank 1 alone.
The eight older plants were not run again.

## Runs

Seeds were chosen before their results, and none was run twice. All ran on four cores of a busy host, so a pool got through only 20 to 110 steps.
The product changed twice after 6212ab4b, and so the sweep was repeated on 5e2b0ff4.

| Commit | Check | Result |
| --- | --- | --- |
| 6212ab4b | `sweep --seed 481700` | 15 of 16. Pool 481701 broke `smooth`, with the right bits: [an open bug](bugs/named-checkpoint-retries-an-arrival.md) |
| 6212ab4b | `pool --seed 481712 --large --unseeded`, sharded | Holds. 20 steps, and 9,275 updates of pieces |
| 6212ab4b | `pool --seed 481713 --large --keepers --seconds 40`, not sharded | Holds. 23 steps |
| 5e2b0ff4 | `sweep --seed 590300` | 16 of 16 |
| 5e2b0ff4 | `pool --seed 590312 --large --keepers --seconds 40`, sharded | Holds. 12 steps |

No wrong bit, lost record or lost commit was seen. "No retry" in a sharded pool rests on few spells, and on only one with the large model.
Only ranks 0 to 2 carry data here, so no run shows what 5e2b0ff4 mends for a list on every rank.

## Cases

On 6212ab4b, 50 of the 300 mended cases ran, and 17 of the 31 that were open in 0.4.0. All of those hold. **The rest were not run**, for lack of time.

Those that ran are all of `open/pool`, `open/resume` and `open/wrong`, 28 of the 38 in `mended/steps`, and 22 others, most about carried data and restores.
None ran of `mended/saved`, `mended/progress`, `mended/records`, `open/blocks` or `open/corruption`.

## With audits

**The problem.** The check's programs use `job.steps`, which has no default audit. So no pool or fixed cluster met one.
The sweep now adds six pools and two fixed clusters with `--audit`. In two or three of those pools, a machine computes wrongly after the churn, and must be kept out.

An audit's call is told from the record alone: it has one slot and gets no result. An earlier try caught a private exception instead.
The price is that an audited job's retry with one slot is excused too. Jobs without `--audit` are judged as before. The new planted fault breaks the rule `audit`, and the older ones were not run again.

Trials on 5fb836cd and f32a4cb6 showed two mistakes of the check's own, in seeds 702 and 703. A machine that is kept out rightly exits 2. And an attempt that is thrown away rightly has wrong sums, so such a step is judged by the next one's state.
On 5fb836cd, 703 also broke `no replay`, since every rank was taken for a keeper. Seeds 704, 705, 708 and 709 held.
Seed 701 with `--audit 1 --faulty --keepers --seconds 1` found [a bug](bugs/suspect-halts-a-later-replay.md): exit 4, with no wrong commit. The sweep does not combine those options.

### Can the default audit change a model?

Thirteen programs ran on 5fb836cd, each once with the default and once with `--audit 0`. They had `balance`, three machines, three slots, 260 steps and no fault.

| The step function has | Programs | With the default |
| --- | --- | --- |
| Only what the rules allow: global generators, a reused buffer, a cache, `prepare`, a spike, batch norm, dropout, spectral norm, autocast | 4 | The same digest |
| `itertools.count`, a generator, an iterator, or a module that counts calls in an integer, a tensor or an unsaved buffer | 6 | **Another digest, and exit 0** |
| A global counter, one that begins at step 5, or a random generator of its own | 3 | Exit 4. The first blamed a sound machine |

The last nine break the third rule. I first took `--audit 0` for a control, but on a busy host `balance` moves slots too. It alone changed three of the four programs that were also run without `balance`.
So only the generator shows the audit's effect cleanly: [an open bug](bugs/audit-advances-a-generator.md).

### Runs

Seeds were chosen before their results. Five checks ran at once on nine cores of a busy host, and a large one beside them.

| Commit | Check | Result |
| --- | --- | --- |
| 4efda9ea | `sweep --seed 812400` | Pools 812400 to 812406 hold. It was ended there, since the product had changed |
| ffe12462 | `sweep --seed 913500` | **22 of 24.** Pools 913504 and 913506 broke `smooth`, with the right bits. The eight audited checks hold, with 4,177 audits, and both faulty machines were kept out |
| ffe12462 | `pool --seed 913520 --large --seconds 40 --audit 0.3 --unseeded`, sharded | Holds. 17 steps and 65 audits |
| ffe12462 | `pool --seed 913523 --large --seconds 40 --keepers`, sharded | Holds. 12 steps |
| ffe12462 | `pool --seed 913524 --large --seconds 40 --audit 0.1`, not sharded | Holds. 18 steps and 20 audits |

Both failures have [one cause](bugs/leaving-leader-retries-a-step.md), and neither job had audits. The machine with notice had the leader, whose heir left it out in the middle of a step. That lost 0.2 s and 0.4 s.
The large pools met only storms, so they say nothing of `smooth`.

11a86050 mends that. There, pools 913504 and 913506 hold, and in each a new leader took over during a notice.
Of `sweep --seed 1024600`, with six checks at once, 23 hold and none failed. The last, `--seed 1024601 --followers`, was ended near its finish to free the host, and has no verdict. No large pool ran on that commit.
