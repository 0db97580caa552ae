# A launch on an earlier list of hosts dropped commits

**Found by** [the model of epochs](../epochs-of-seats.md), and then by a design review on real processes, where 336 committed steps became 129, and 529 became 327.

**How it showed.** A job with no shared folder moves from `a,b,c` to `a,b,d`, and loses `b` during the election. `a` and `d` commit. Then `a` is emptied, and a launch on `a,b,c` goes on from `b` and `c` with no error.
A second form, found while mending it, needs no damaged disk. A job grows from one host to three, and that host's launcher dies before it meets the leader. A launch or a `run` on that host alone then counted its three ledgers as a majority.

**Cause.** Rule 9 knew a ledger's list only from a mark, which the launcher writes after the election. The model wrote every mark before any commit, so it lacked that history.

**Fix.** A ledger stores the list with each promise and each log, in the same transaction. It counts only if it was in the best log's list, and every list in which it has promised since is the present one or has most of its ledgers present.
Ledgers that a host has given up are bound by the promises of the one that it kept. A ledger of an earlier release goes by its mark until it has stored a log again.

| Option | Verdict |
| --- | --- |
| Store only the lists' names | It lost no commit, but 4 of 200 seeds of `elections` refused the very list that had last been elected. A ledger that had gone from one list to another and back could not show that the best log was later than its detour |
| Store each list with the first term promised in it | Chosen. No seed of 1,000 failed |
| Pass over every list whose term is below the best log's | Not built. By reading, a disk that was put back lets a later list use a lower term |
| Have the launcher mark given-up ledgers before the election | Not built. A launch whose other hosts never come would then keep that host from going on alone |

**Cost.** If a launch on a new list is killed when only one ledger has promised, that ledger counts only in that list until it has a leader again. The refusal names the list.

**What is left.** A backup, on a rebooted machine, beside a ledger that the job has dropped since. Those disks are as they once were. So are a host's given-up ledgers, if only the one that it kept is deleted before its launcher has met a leader.

**Tests.** `test_an_earlier_list_is_refused_though_one_disk_is_empty_and_another_unmarked` and the two after it, in `tests/launcher/test_former_hosts.py`. The model now empties a disk at any time, and also runs with no marks, and from ledgers with no lists.
The simulator's `elections` kills a host within each election, and `launches` no longer excuses a loss after an emptied disk.
