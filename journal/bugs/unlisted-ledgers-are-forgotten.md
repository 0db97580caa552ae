# A stale ledger was adopted if the hosts with newer ones were left out

It is what the fix of `newest-ledgers-put-last.md` had left.

**How it showed.** A job with no shared folder was killed while C's ledger was 40 steps behind A's and B's. Launched again
with new addresses on C, D and E, it went on from C's ledger with no word. So it did with A and B listed as spares. And so
did a C that had seen a stop, after which the job had gone on with A, B and D.

**Cause.** All coordinators may elect though none is a voter, since at most a minority is damaged. Another host list breaks that
assumption. The launcher looked for a lost majority by the hosts' names, which say nothing once they change.

**Fix.** The coordinators count the ledgers themselves, before they elect (rule 9, `consensus/heritage.py`). That replaces the
check by names. Each launcher marks its ledgers with the addresses among which they have a leader, and at the next start tells its
coordinators the mark, and the ids of the ledgers on that host which have the same mark and no more entries. The best ledger needs a
majority with its mark, or with its last term, which covers a kill before the marking. Otherwise `launch` exits 2, and no ledger changes.

With a shared folder a minority may go on. It may then lack the last seconds, as the folder may, so the leader appends a `TakeUp`, and a killed job
without `slots` keeps its world size (`test_only_most_ledgers_show_that_a_killed_job_may_change_its_size`).

| Not chosen | Why |
| --- | --- |
| Refuse after the election | By then the stale ledger has been copied and has a higher term. It would outvote the last commit of the others |
| Wait for every listed host | It does nothing for hosts that are left out, and a dead spare would hold up the job |
| Count the ledgers that are not empty | One host may have had all three. And a ledger from earlier coordinators would count |
| Need a majority after every stop | Tried. It refused a stopped job that shrinks from three hosts to one. See `stopped-host-cannot-know.md` |
| An option that accepts the loss | It would stay in the command line. Deleting `run.json` acts once |

**Tests.** `test_readdressed_hosts_with_the_newest_ledgers_are_needed` and the three after it, in `tests/launcher/test_former_hosts.py`.

**Cost.** A stopped job with no shared folder that keeps one of three first hosts and adds new ones is refused until its
`run.json` is deleted. So is a job with two of three disks lost. Ledgers of 0.3.0 have no marks, so at the first start all count. Coordinators
that are started by hand are not checked. Each `launch` writes one small file for each ledger when the list has changed.
