# A machine with other bits halted a pool that was replaying

**Found by** the pool's own list of limits, and confirmed on real processes.

**How it showed.** Every machine was lost. One of those that returned described itself like the job's, and computed other bits. The replay differed from the ledger, and the job exited 4. No commit changed.

**Cause.** The ledger has digests of whole steps, so it cannot say which machine differed, and the program may be at fault.

**Fix.** Among three machines or more, [the step is audited](suspect-halts-a-later-replay.md). With two, each computes the step alone, and one that differs from the ledger while the other does not is a suspect.

| Option | Verdict |
| --- | --- |
| All compute one slot, and the minority is turned away | Two machines have no majority, and the odd one may differ in another slot |
| Turn them all away, and halt only if the next ones differ too | If none comes, a program that is not deterministic waits for ever |
| Blame the second as soon as the first matches alone | The first may be the one that erred, once |
| Deal all slots to one machine within the view | Only programs with `balance` allow for dealt slots |
| A view for each machine | Chosen. The second loses its workers meanwhile, so it replays from the checkpoint |

**What failed.** If both matched alone, I first let the job go on from the last one's view. A program whose bits depend on the world size then passed its replay. Both now compute the step together again, and a second difference halts. I also allowed one inquiry for each step, so a suspect that returned and differed there again halted the job.

**Left.** Other bits still halt the job if they first show in an update, if slots do not move, or if one machine cannot hold the sharded state.

**Tests.** Those of `tests/faults/test_faulty_replays.py` with `two_machines` in their names, and the simulator's scenario `slips`.
