# A launch went on from an earlier history, though one of its hosts knew of more

**Found by** the simulator's `launches`, in six of 1,700 seeds. None has a shared folder.

**How it showed.** On real processes, with exit 75 at `--until`:

| Seeds | The launch | Now |
| --- | --- | --- |
| 324, 1523 | Three empty hosts began a new job, while a spare with the ledger was calling them | Exits 2 |
| 1218, 1449 | A disk that was put back made a majority with a dropped host's ledger. Its machine's rollback guard knew of more | Exits 2 |
| None | Such a majority went on beside a spare with the later ledger. A spare that came after they had passed it joined in silence | Exits 2, or that spare does |
| 1093, 1453 | Three empty hosts, and no other | A new job, as before |

**Cause.** Elections hear only hosts with seats. A spare's folder counted only if its agent was heard before the first view. The guard's note cost a ledger its vote, and was then deleted.

**Fix.** Each launcher shows the coordinators its job, last checkpoint and idle ledger, and they pass that on before they promise (rule 14). A guard's note that is ahead of its disk is kept beside the ledger, and rule 9 counts it.
The [model](../epochs-of-seats.md#the-model) found one more sign: a ledger that lagged through a later list has that list's mark, and no longer counts with the earlier one's.

**No fix is possible for the rest.** If no launched host has a sign, their disks and memories are as they were before the job went on. The same launch then had to begin or resume the job, and nothing that they can read differs.
Such a launch has at most one sound ledger of the last three, and commits are promised only while a minority is damaged. The simulator excuses just that case.
A spare that is launched after the run has begun cannot stop it, since it may hold steps that `adopt` gave up. It exits 2, and its ledger is unchanged.

**Tests.** The four of `tests/launcher/test_later_history.py` failed before the fix. `tests/simulation/test_launch_seeds.py` has the simulator's.

**Cost.** One more question to the leader at each launch. Folders that are put back to a backup in place, with no reboot and no shared folder, need `adopt`.
