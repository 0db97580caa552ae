# The large step's tail, on real machines

**The problem.** On 32 real machines a calm step of the large target took 56 to 65 s, and 75 and 99 around a checkpoint. The aim is 48, and the limit 40.5.
That run was of 7e2f72ae, recorded by `benchmarks/phases`. **None of the changes below was measured by itself on real machines.** On the stand-in they bring 50.7 s to 49.0, so that aim of 48 is missed too.

| Mean seconds until a machine | Half | The last | The limit |
| --- | --- | --- | --- |
| Has applied the last update | 3.0 | 6.6 | 0 |
| Has computed its slots | 38.7 | 48.4 | 31.5 |
| Has sent its partial sums | 48.4 | 54.5 | 37 |
| Has all differences | 59.4 | 63.9 | 40 |

The machines were idle for over half of their core-seconds, and most links carried more than 330 MB/s. So the step was set by chains of waits that ran through the two or three slowest machines.
Means had hidden those. They showed in a line for each machine, with its link's use second by second.

## What the recordings showed, and what changed

| Seen | Cause | Now |
| --- | --- | --- |
| Differences came late to *neighbours in fours*: after 12.5 to 14.5 s at machines 24 to 27, and 5 s elsewhere | They went down the safe schedule, of nested teams of four, so a slow relay held up its team | The owner sends to all of its zone itself, as gradients go. Each other zone is still entered once |
| No machine had them sooner than 3.6 s after the norm, on links that need about 2 | Perhaps the search below. They also went in chunks of 64 KiB | No search, and chunks of 256 KiB |
| Machines *after* a late one sent nothing for up to 10 s, and then all at once | An owner's room for subtrees out of turn was a quarter of a vector | As a machine's slots end, piece by piece, their room goes to its part as an owner |
| 3 s of applying after each commit, and up to 12 on a slow machine | All decoding waited for the commit | A lone worker decodes while differences are still coming, on half of its hands. What is left stays coded, so the vote waits only for the pieces in hand |
| In step 0 a worker's threads waited 25 s for room | One thread made the arena's pages, as each was asked for | Three threads make them ahead (`member/shards/arena_ahead.py`), also on a newcomer that has no slots yet |
| Waits for room in the slots that copy, though there was room | We take it for the round trips to a busy agent | A worker asks 128 MiB ahead, for 32. Its gain was not measured |
| A machine that was slow from step 5 kept its slots until step 8 | A view's first step taught nothing, and new counts were on trial | See [learning under churn](#learning-under-churn) |

## Each change by itself

| Change | Measure | Before | After |
| --- | --- | --- | --- |
| Early chunks are matched to the new reduction alone, and not to all | The loop's time to start 759 differences whose chunks have come, s (`experiments/early_chunks.py`) | 0.24; 3.21; 3.87 | 0.23; 0.23; 0.31 |
| Chunks of 256 KiB | Their plans and tables on 32 machines, s | 0.27 | 0.20 |
| Two bfloat16 subtrees are added and rounded in one loop | A vector in place, s. An exclusive or takes 0.39 | 0.64; 0.80 | 0.32; 0.44 |
| The same with AVX2, whose checksum is slower | | 0.93 | 0.71 |
| The owners' room | A simulated first step with late machines and one slow link, s | 64.8 | 62.1 |
| Straight differences, early decoding, the arena ahead | Not measured apart | | |

The search held the engine's lock, so it stopped the data threads too. It only shows on a machine that has fallen behind, as in that script's later rounds.

| `large_stand_in.py --machines 16 --millions 100 --clock 4 --copies 3 --gib 19`, in turn on idle cores | 7e2f72ae | 65cee53d |
| --- | --- | --- |
| A plain step, s | 50.7; 50.7; 50.7 | **49.0; 49.3; 48.6** |
| A machine's own core-seconds in a step | 76 to 87 | 72 to 83 |
| The peak, GiB | 1.50; 1.49; 1.50 | 1.44; 1.44; 1.43 |

All six had one digest. The stand-in has no slow machine, and cheap pages, so it cannot show most of what these changes are for.

## Learning under churn

Each view began the machines' speeds afresh, and skipped its first step. The noise needs two steps, so with a change before every step no machine was ever found to be slow.

- A view inherits what is known of each agent. A planned view's first step counts, but not for its newcomers.
- Links are measured in a first step too. Only a machine that moved over half a subtree's bytes of state besides cannot be found slow then.
- The rate out errs most, so a link that receives slowly is taken to send slowly until a later step shows otherwise. That costs one step with moved slots if it is wrong.
- A trial of new counts ends when a machine whose count stayed changes its speed.

In `tests/protocol/test_pace.py` one machine of eight is replaced before every step, and a slow one now gives its slots away. The rates are still not in the ledger.

## Wrong guesses, and what was not built

- **That Python was the cost.** In a profile of eight machines on four cores, the two interpreters took about 25 of a machine's 82 core-seconds, additions 9, the coder 4, checksums 3, the cipher 2 and the sockets 8.
  But the plans that took a fifth of the agent's Python there take about 1 s a step with warm caches. So no plan is cached.
- **That the owners' room would gain much.** With one late machine and even links, the others' backlog leaves beside that machine's own, and simulated steps gained 0 to 1.5 s. It helps a slow link that comes after a late machine. At width 2 there is hardly any room to give.
- **That uneven counts need a forecast.** For 20, 22, 25 and 27 even machines it chose the even split. Simulated steps took 63 to 71, 58 to 61, 55 to 59 and 52 to 55 s, with only 64 pieces, where compute and the tail take 62, 58, 51 and 48.
- **An arena that grows to a whole stack at once.** A program that gave one tensor of 48 a gradient took 450 MiB more. Now it stays within four times what the attempt has seen.

## On 26 real machines, afterwards

One run had most of these changes. From the norm to the last machine's differences took 3.2 to 8.7 s in five steps, for 6.6 to 14.5 in the first run's eight. Its two steps at width 4 took 71 and 72 s, each beside a checkpoint, where the limit is 51.

- **Nearly all machines waited up to 10 s for room in mid-step,** with their links almost idle. On 26 machines the senders' room is just the stack of two vectors. So a slot that needs the second waits until the last piece of the subtrees before has left, and one slow machine holds up all. On 32 there is 8% more.
- **The slowest machine's link ended both steps, and it kept its 11 slots.** By our estimate from the stamps, its flows ran at half the rate of the others'. But the rate out errs upwards, about threefold here, and it is judged against the lower of the two medians. We think that it therefore passed as usual. The rates were not recorded.

Neither is mended. Counts of 12 and 8 in place of 11 send 30% fewer subtrees in as many rounds. But on 13 simulated machines whose links vary by a quarter, that gave 56.5 s a step for 55.8, over four seeds, so it was not built.

## Where the rest goes

On the stand-in, before these changes: 3.8 s until the slots begin, 35.7 in slots, 8 for the last sums and 4 for the differences. Of the slots' 4 s too many, the larger part is the simulated compute's own overshoot.
On real machines the last to end its slots is 10 s after the median one, and seldom the same for three steps. Counts from past steps cannot mend that. Only taking a slot from it within the step could.

**The peak's aim of 12 GiB on 32 machines is out of reach at this speed.** The weights, the pieces, a stack of two vectors, the owner's sums, the kept stretch and the libraries come to 12.6, and 14.2 was measured.
Width 2 would save 3 GiB, and send five vectors for three. A [small machine](one-budget.md#checks) can still pass its stated memory.
