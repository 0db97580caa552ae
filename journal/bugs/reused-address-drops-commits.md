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
| The old `c` comes back with no reboot | On `b`. But `c`'s rollback guard vouches for it, so two voters elect without rule 9 | The model loses a commit, with no emptied disk. `docs/ledger.md` has always assumed that reboot. To close it, a voter would have to give up its vote on a peer's word. That was not tried |
| `b`'s coordinator runs on, while `a` and `c` are exchanged | On `b`. But rule 9 is waived if the best log has had a leader since its start | By reading, it goes on, as it does beside two emptied disks |

**Cost.** If a launch with a successor is killed when only `b` has promised, and `a` is then emptied, the old `c` is refused. `b` cannot know that the others did not go on.
With five seats, by reading, two emptied disks and a ledger that promised a high term alone can refuse a sound launch. Neither the model nor these scenarios have five seats.

**Tests.** `tests/launcher/test_reused_addresses.py`. The model of epochs, with three swaps of hosts, is sound in 122,199 states, and loses a commit without the ids. With no swaps, each of its verdicts is the same with and without them.
The simulator's `doubles` passed 500 seeds, and without the rule 2 of 60 lose a commit. By hand, ledgers that 0.6.0 had stopped resumed with one emptied, and the history above, begun from them, was refused.
