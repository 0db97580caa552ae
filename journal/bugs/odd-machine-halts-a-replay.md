# A machine with other bits halts a pool that is replaying (open)

**Found by** the pool's own list of limits, and confirmed on real processes.

**How it shows.** Every machine is lost. One of those that return describes itself like the job's, and computes other bits. The replay differs from the ledger, and the job exits 4. No commit changes.
By that list, other bits in a newcomer's update, or in a job whose slots do not move, end the same way.

**Mended in part.** Among three machines or more, [the step is audited](suspect-halts-a-later-replay.md) and the machine is kept out: `test_a_machine_with_other_bits_is_outvoted_in_a_pools_replay`.

**Why it is open** on two machines. The ledger has digests of whole steps, so it cannot say which machine differed, and the program may be at fault.

| Option | Why it was not built |
| --- | --- |
| All compute one slot, and the minority is turned away | Two machines have no majority, and the odd one may differ in another slot, or in the update |
| Replay without each machine in turn | A pool at its least can spare none, and one of 32 would fetch its checkpoint up to 32 times |
| Turn them all away, and halt only if the next ones differ too | If none comes, a program that is not deterministic waits for ever, where promise 7 says that it stops |

**Test.** `test_a_machine_with_other_bits_is_turned_away_in_a_replay` is expected to fail.
