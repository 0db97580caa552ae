# Replacing a coordinator while the job runs

## The problem

The coordinators' addresses were fixed for a run. The second coordinator's host that was lost stalled
a job whatever its spares (case `coordinators-cannot-be-replaced`), and all three ledgers lay in the first zone
(`one-zone-holds-everything`, whose checkpoint writers had been spread before). Both cases now hold. On
preemptible machines every coordinator's host goes, many times in a run.

## The rule

| Option | Verdict |
| --- | --- |
| Add one, then remove one, as Raft does | Not built. It passes through four seats, and the rollback guard, rule 9 and "all coordinators" each count on a fixed odd number |
| Joint consensus | Not built. Every quorum test would have two halves. It would let a lone coordinator be replaced |
| A seat gets a new address and an empty disk | Chosen. The ledger already survives that, so only the fence is new |
| The same, with the newcomer copying first | Not built. It would shorten the time in which a second loss stalls the job, which is now that of copying the ledger |

The fence is that the old set *stops*: nothing follows the entry that names the next set, and any later
leader of the old set finds that entry. So a coordinator that was only paused can win terms among others who have not
heard, and can commit nothing. A new boot id at each change keeps the sets' rosters apart, with no new field in a ballot.

**Where the change is written.** The first plan was an entry of the job's history. But that history is copied to the shared folder and
taken up by other coordinators, who must not act on it, even if they have the same addresses. An entry after a halt would also
confuse every reader. So the change rides in a term's opening, which is never copied. The leader already hides its own
re-elections from the job, so replacing a follower costs no view.

## The model

`experiments/seats_model` patches the ledger's checker. More processes than seats, each with the set that its disk knows. A process
hears of a set at any later time or never, which covers pauses. Leaders die at any point, and disks are emptied or hold any old state.

| Three seats, two elections of two entries, any old disk | States, all sound |
| --- | --- |
| C to D | 3.1 million |
| C to D, and back | 3.4 million |
| C to D, and then B to C | 6.3 million |
| C to D, or B to D | 11.0 million |
| C to D, and then B to E | 12.0 million |

Six elections were sampled: 40,000 walks for each of the last four plans, and 20,000 with five seats. An exhaustive search of three
elections was ended unfinished, at 3 GB. The real leader's wait for enough voters is not modelled, so the model allows more.

| Weakened rule | What happens |
| --- | --- |
| The newcomer votes as soon as it hears | It is wiped, hears again, and outvotes a commit |
| A set is in force once proposed | Two rival sets |
| A new leader drops an adopted proposal | Two rival sets |
| A member serves the ballots of another set | The one who left helps to drop a commit |
| The leaver is counted, and a disk is emptied while the seat is | The change's own entry is lost |
| The leaver is counted, and one that regains a seat keeps its vote | A commit is lost |
| The leaver is counted, and rule 7's note ignores the set | A commit is lost |
| The empty seat does not count as damaged, with old disks | A commit is lost |

What the model taught:

- **The newcomer's seat must count as damaged.** I hoped that leaving the leaver's acknowledgement out would make room for one
  more bad disk. For emptied disks it does. With old disks it does not, so the promise is the weaker one.
- **Two weakened rules passed, against my guess.** Once a majority of those who stay
  have the change, a returner that keeps its vote, or a note that ignores the set, does no harm that the checker found. Each fails once the leaver
  is counted too. They stay in as a second line.
- Entries behind a proposal did no harm in the model at all. They are still forbidden, since `Seats.first_length` relies on the old set having ended.

Not modelled: a job that begins anew with the same list while a coordinator of the old one lives. Its status would unseat
the new job's coordinators. So the first change draws a `line`, and a voter whose log has gone past that change ignores the news.

## The simulator

Mode `seats` has the `ledger` mode's faults, two hosts more than seats, and about five changes a seed. Seeds 100 to 1,099 made 4,907 changes, 1,285 of them of the leader's own seat.
Seed 145 failed, and the referee was wrong: a candidate that had been paused won term 4 after the change of term 6, and could commit nothing.
Nine planted bugs are caught, seven by seeds and two by stories. Four of them were missed in the first 40 seeds, so the referee
now also checks each step of the argument above. That showed a promise of the old set being sent after the change. It was harmless, and is gone.
The whole-job modes make no replacements. `python -m tests.promises --replace` does, on real processes.

## Under `launch`

Launchers offer their hosts to the coordinators, since agents' addresses are not the names in `--hosts`, and a host whose agent is down can
still keep a ledger. One rule, `protocol/succession.py`, serves lost hosts, notices, zones, and a pool that starts with all seats on one machine.

- A first version offered a seat at SIGTERM. A job that stops for that signal would then have moved its ledgers for nothing, so the offer waits until the leader knows of the notice.
- Two seats go on one host only for a notice. With three hosts and one dead, the dead one's return is the better cure.
- In the first design a resume followed its noted set only under the same first three hosts. A host that had been launched in a dead one's place
  would then have disagreed with the others. Now any list that has all the seats' hosts follows.
- `verify --coordinators` with the first list would have read three retired ledgers, and called an old history whole. It now asks for the present set.

`experiments/seat_churn.py` takes one to three hosts that have seats at once, 12 times, on six hosts with a time-out of 2 s. One run on a busy host
made 26 changes, and ended in a lone worker's bits. Until all seats voted again took 2.6 to 5.3 s with notice, and 5.3 to 5.4 s for one kill.

## What is left

- A leader's own seat moves by a change of leader, and so by a roll call. It waits up to 10 s for a commit, so that little of a step is sent again. That view is not listed as a fault.
- A job with one coordinator cannot replace it.
- If all of the first hosts come back with empty disks while the present coordinators are down, they begin a new job, or take up the shared history.
- Hosts that share one `--dir` can take a dead host's seat, but not a live one's, whose folder is locked. That is not tested.
