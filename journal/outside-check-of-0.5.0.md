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
