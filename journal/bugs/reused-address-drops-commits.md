# A dropped host counted again if its successor had its address

**Found by** an independent test of [the stored lists](earlier-list-drops-commits.md), on real processes.

**How it showed.** A job with no shared folder runs on `a,b,c`. A new machine takes `c`'s address, and commits with `a` while `b` lags. Then `a` is emptied, and the old `c` comes back at that address, after a reboot.
The launch went on from `b` with no error. With 209 steps confirmed, it stopped at step 107.

**Cause.** A ledger stored a list by its addresses, so `b` saw one list throughout.

**Why a sign exists.** A new ledger is no voter. It becomes one only in a term whose roster has it, and which a majority of the other seats have promised. With three seats that is both.
So however far `b` lags, it has answered a ballot with the successor in it. It only did not write that down.

**Fix.** A ballot names the database id at each seat of its roster. A ledger stores those with the list, in the transaction of its promise or its log, and keeps its last sighting of a seat that the ballot lacks.
A change of any id begins a new stay. Rule 9 then needs a majority in which none has seen another's address held by a different ledger, in a term later than that one's log.
An emptied disk costs no refusal, since the ledger that it displaces is gone.

Only the last option was built. The others were ruled out by reasoning.

| Option | Verdict |
| --- | --- |
| Put the ids in the list's name | A roster may lack a seat, and old ledgers have only names |
| Keep one id for each address | The old host's return, in an election that is cut short, would erase the sign |
| Heed any launched ledger's word | A dropped host may have promised a high term alone, and would then displace a sound successor |
| A majority that does not displace its own members | Chosen |

**What is left.**

| Form | Sign | Outcome |
| --- | --- | --- |
| `b` is a backup from before the successor, on a rebooted machine | None. `b` and `c` are byte for byte as they were then, when a launch with `a` emptied had to resume | A limit |
| The successor came under a release up to 0.6 | None. `b` has only a later term, as after any election that `c` missed | A limit |

**Two more forms left a sign on `b`, and were mended later.**

| Form | Why it escaped | Fix |
| --- | --- | --- |
| The old `c` comes back with no reboot | Its rollback guard vouches for it, so two voters elected without rule 9 | Voters count together only if neither has seen the other displaced. A promise carries the sightings, since a status may be stale |
| `b`'s coordinator runs on, while `a` and `c` are exchanged | Rule 9 was waived if the best log had had a leader since its start | Not while any ledger is displaced |

That first made one of 600 seeds of `ledger` refuse a sound start. A status of an emptied disk's former process arrived a second late, a ballot named its ledger, and so its successor looked displaced.
Now each status echoes the highest promise that its sender has heard of. One from another ledger than the last sighting is ignored until it echoes that sighting's term. Then none of 3,000 seeds failed.
A candidate could have taken back the sightings of a ballot that it lost. But those who had promised in it could not, so that was not built.

**Cost.** If a launch with a successor is killed when only `b` has promised, and `a` is then emptied, the old `c` is refused. `b` cannot know that the others did not go on.
With five seats, by reading, two emptied disks and a ledger that promised a high term alone can refuse a sound launch. Neither the model nor these scenarios have five seats.

**Tests.** `tests/launcher/test_reused_addresses.py`. The model of epochs, with three swaps of hosts, and no reboot, is sound in 126,963 states, and loses a commit without the ids. With no swaps, each of its verdicts is the same with and without them.
The simulator's `doubles` passed 1,000 seeds. Without the rule 2 of 60 lose a commit, and without its part for voters 12 of 500. By hand, ledgers that 0.6.0 had stopped resumed with one emptied, and the history above, begun from them, was refused.
