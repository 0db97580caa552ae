# Roles, dealings and changes: a lost machine should cost only its own work

**Status: built for an unsharded job, and measured on one host only.** This is the design. [Dealing again](dealing-again.md), [changes](changes.md), [entrants](entrants.md) and [overdue checkpoints](overdue-checkpoints.md) say what was built and what it gained.
A sharded job [keeps its senders' subtrees](sharded-losses.md) where memory allows, and its owners' sums still end with their attempt. [The last section](#what-is-not-built) lists what is missing.

## The problem

A pool of 128 real machines made 800 steps an hour. With a departure every 20 s it made 562, and with one every 5 s, 135 and no checkpoint.
The aims are 85% and 60% of the calm rate there, and 80% of a fixed pool in `benchmarks/churn.py`.

Every change was a new view, which called the roll, closed all links, sent the whole list of machines and dealt all slots again. That was
because a view did three jobs, and was the only fence against a late frame. Only the first needs a roll call.

| The job | Who does it from now on | In the ledger | Roll call |
| --- | --- | --- | --- |
| Say which state the job goes on from | A **view**, as today | Yes | Yes |
| Say who has which ranks and pieces, between two steps | A **change** | Yes | No |
| Say who computes which slots and owns which pieces, within a step | A **dealing** | Only its number, in the commit | No |

## Roles

Each member has one `Role` (`core/roles.py`), which the leader moves by the table `ROLES` (`leader/membership/roles.py`). A move that the table lacks raises.
Rows marked + were designed, and are not built.

| Role | Means | Moves |
| --- | --- | --- |
| `UNHEARD` | It is behind, and has not said whether it has a state | Says it has none: `STARTING`. Let go: `LOADING` |
| `STARTING` | It has no state, and has yet to call `join` | Joins during a recall: `READY`. Let go: `LOADING` |
| `READY` | It waits in `join` | Let go: `LOADING` |
| `LOADING` | The step awaits its vote, and it may need the state first | Covered: `FOLLOWING`. Has voted: `VOTING` |
| `FOLLOWING` | It has no slot or vote, and applies committed results | Recalled: `VOTING`. + Loses all its workers: `STARTING` |
| `VOTING` | | Covered: `FOLLOWING`. Seated: `HOLDING`. + Loses all its workers: `STARTING`. + Left out by a change: `LEAVING` |
| `HOLDING` | It votes, and pieces may be placed on it | + Silent for the time-out: `UNHEARD`. + Loses all its workers: `STARTING`. + Left out: `LEAVING` |
| + `LEAVING` | It has no rank, and ends its last pass and its hand-over | Sent away |

The first three are *held back*: they may take no state, so the leader can know whether they owe passes. Today no move leads back to them, and a test says so.
The new moves to `STARTING` therefore count only once the machine's heartbeat shows that it has heard of them. A change may also drop a member of any role that is lost.

**A role is not the step's plan.** The first guess was five roles, with "follows" as one of them. But a step that needs every rank awaits a machine that is
still starting, and does not change what that machine is. So `Roles.covered` lists who has no vote in this step, and a held-back role survives a cover and a recall.

### The 20 fields

| Field | Becomes | Built |
| --- | --- | --- |
| `Cover._stateless`, `_joined` | `STARTING` and `READY`. `Cover.held_back` has gone too | Yes |
| `Directive.held_back` | `Directive.entering`, the roles of those that are held back | Yes |
| `Directive.following` | Stays, beside `Directive.waves` | It is `Roles.covered` on the leader |
| `View.behind`, `needy` | They stay stored. `roles_in` reads them as roles, and nothing else should | `counts`, `is_due` and `should_move` read roles. The member, `Cover.enter_view` and others still read the fields |
| `Directive.witness` | Stays, for a job without `balance` and a step that needs all. It names a worker | |
| `View.ahead`, `survivor`, `tested_rank`, `stands_for`, `Directive.restart` | They stay. Each describes a recovery or one worker, and only a roll call sets it | |
| `Roster.going`, `_leaving` | One set of those that the next change leaves out, and then `LEAVING` | No |
| `Roster.notices` | Stays. It is a time, and a spare can have one | |
| `Roster.unstarted` | Goes with `balance`, since `STARTING` holds nobody up. Without it, it stays | No |
| `Roster.hung_once`, `hung_again`, `_resting_until`, `_newcomers` | They stay. They say which *spare* to choose, and can hold at once, so an enum would remove no state | |

So roles replace nine of the 20, and not all. Three are gone so far.

**Stored views** keep every field and meaning, and no role is stored. `behind` reads as `UNHEARD` (`STARTING` if sharded), `needy` as `LOADING`, a seat of the placement as `HOLDING`,
and the rest as `VOTING`. A view of step 0 has no placement, so its machines are seated at their first vote. An old ledger's commits have a `dealing` of 0, which matches no vote.

## Dealings

`Directive.dealing` is `term << 32 | count`. The count rises at each view, each change and each cover within a step. The number takes the place of `view` in `Chunk`, `Started`, `Packed`, `SubtreeOffer`, `SubtreeWanted`,
`Withholding`, `BlobOffer`, `Vote`, `ResultList` and `ListAgain`, and in the data threads. So an attempt is (dealing, step): an older frame is dropped, and a newer one waits.
`Commit.dealing` records the number, and `Directive.committed` repeats that of the step before.

`Directive.waves` has the followers that left within the step, in order. The other followers' slots are dealt first, and each wave then deals only the slots that its own machines have.
`counts`, `loads` and the schedule stay fixed within a step. An **ordinary sum** begins anew at each dealing, from the contributions that agents keep, so only traffic is repeated.

**The rest of this section is not built.** A slow machine that is `HOLDING` would lose its slots, and keep its vote and pieces. Once it is silent for the time-out, each of its pieces' next holder would own that piece.

A **piece's partial sum** is named (step, piece, span), and what an owner has taken outlives the dealing. At each dealing a sender offers all its blocks again, also those that it has freed.
The owner alone knows what is missing. A freed block that it wants is computed again. All is dropped at a void, and in a view that does not go on from live workers at that step.

## Changes

The design had a ledger entry of its own for a change. What was built is a roll call in which votes stand for answers, and a view that is stored and sent as its difference from the last. See [changes](changes.md).

### The ends of a view

The design review counted 33, and this table is the plan for 35. Of the first row's six, only the covers for a late machine and for a short notice have become dealings.

| Becomes | Ends |
| --- | --- |
| A dealing (6) | The others cover for a late machine, for workers that have yet to join, or for a short notice. "The step needs every rank", in three places |
| A change (6) | A resize, a departure with notice, a swap, a new placement, workers that have called `join`, and a follower that is lost between steps |
| Nothing (1) | A swap or resize that the roll call calls off |
| Stays: integrity (11) | A doubt, a finding, a retry that differs, three machines for a step (twice), solos, the self-test, a restored worker in doubt, a slot not computed once, a mismatch without the survivor, and a newcomer that is blamed |
| Stays: the state (4) | A lost keeper, a reason to go back, passes to match, and a lost follower that others await at a barrier |
| Stays: stops (5) | A `break`, a halt, a stop during a replay, and a save for a notice that ends or is called off |
| Stays, for fewer causes (2) | The monitor's fault, but not a loss that a dealing can cover. A new leader's roll call, which ends in a dealing if the members that answer have the cursor's state |

## Interfaces with the large step and with donors

These were the plan, as agreed with [the large step](large-step.md). No dealing moves an owner yet, and a newcomer does not fetch during the step before.

- **Memory.** The arena frees partial sums by step, and not by attempt or view. A transfer that a dealing cuts off counts as not taken. The leader's budget comes with a view or a change.
  It reserves nothing for a new deal, which would take 3 GiB twice at 15 machines. A machine that gets a slot below its unsent blocks, and lacks room, drops those, highest first.
  The leader asks `budget.allows(owners)` before a dealing that moves owners, and otherwise ends the view.
- **Holders** change only in a change or a view. **The owner** is the first holder that is not covered. To spare a slow link, a change reorders the holders. The directive has no field for owners.
- **New weights** are named (step, piece), with their base's digest. A machine applies them only if `Directive.committed` is the dealing of its vote.
- **A newcomer** starts and compiles on invitation. During step s it has no slot, piece or vote: it fetches the state of s and repeats slot 0. It takes that step's results, has slots at s+1,
  where states are compared, and gets pieces in a later change, once it is trusted and has fetched them. If its copy takes longer than a step, it follows, and nobody waits.
- **Its weights** travel as the state's blocks, named by hash and labelled with their step. Any trusted worker copies a block on demand, with no snapshot.
  A newcomer that has all of step s applies that step's differences. One that is overtaken half way asks for the list of s+1.
- **Its carried data** comes from one donor at the state's step, through `admit_worker`. If no donor will do, the view ends. The search at an arrival or a notice should need no view of its own.
  This point is only proposed. The donors' code differs in two ways. Its `donors.at_hand` reads heartbeats as well as the ledger, and so far only those of a roll call.
  And it compares ranks by `Running._parting`, before the view ends. A change must keep that comparison before it, and ask `at_hand` again. Its doubt about the data is one more end of a view, which stays.

## New invariants

The numbers are the model's. Its rules 13 to 17 and 23 are built, and are 14 to 17 of [the invariants](../docs/invariants.md). The others are for a sharded job's sums.

| | Invariant | The model, without it |
| --- | --- | --- |
| 13 | A frame counts only under the dealing that it names | An ordinary sum has a slot twice. A covered machine's wrong leaves are committed |
| 14 | So does a vote | A step is committed while a voter lacks its result |
| 15 | A dealing's number includes the term | Both of those, after an election |
| 16 | A machine heeds only a newer dealing | A voter forgets its result |
| 17 | A machine applies its own result only if the commit names the dealing of its vote. Otherwise it follows | One that wakes late applies a sum that was never committed |
| 18 | An owner's spans are disjoint: it ignores one inside another | A slot is added twice |
| 19 | A larger span replaces those inside it | The step never ends |
| 20 | A sum is whole when it covers all slots, and not when all senders are heard | Slots are missing from the commit |
| 21 | A sender offers all its blocks at each dealing | The step never ends |
| 22 | A sum with a leaf of a worker that is not yet trusted is dropped at the next dealing | Its wrong leaves are committed after it is lost |
| 23 | Within a step and a term, no survivor loses a slot | It does |

The model has three machines, six slots and one sum. It tries every order of covers, an election, and late or repeated messages, and checks that from each state the voters alone can still commit.
With every rule it holds: 199,035 states with two faults, and 1,641,245 with three. Each of the eleven rules, left out, gives a story of at most 11 events.

```sh
python journal/experiments/dealing_model.py     # Two faults, and each rule left out: one minute of CPU.
python journal/experiments/dealing_model.py 3
```

Rules 17 and 22 matter only when a worker computes wrong bits, so a planted bug for them needs such a worker. The same is true of rule 13 for a piece's sum.
The model leaves out teams, several owners, memory and the gate, additions that are still running, holders that are relieved but vote, voids, changes, and the next step. **It does not replace the simulator.**

## Options that lost

These are argued, unless the model is named.

| Option | Why not |
| --- | --- |
| Keep views, and make them cheaper | A trial of 40 lines raised 26% of the calm rate to 62% on one host. But each cover is still a roll call and new links, and no checkpoint was saved at one loss in 2.5 s |
| Put each dealing in the ledger | No bit depends on it, and each cover would wait for a majority's disks |
| Put the change in the commit | A replay commits nothing, and must take machines in. A commit's size is bounded |
| Number dealings under the view | A new leader would then always need a view |
| An owner refuses any span that overlaps | It is the plain reading of "only disjoint spans". In the model the step never ends, since a survivor's block grows over one that the owner has |
| Senders remember what was taken | An owner drops sums for reasons that a sender may not have heard, and would then wait for ever |
| Accept an older dealing's frame if it names its span | In the model that is safe among sound machines, and not with an unproven one |
| Every machine tells a team's head, and the heads tell each other, who withholds | Up to 32 machines each is its own head, so that is still a square |

## Roles, and two of the squares

| Change | Before | After | Test |
| --- | --- | --- | --- |
| Roles, with their table | | The same events and end time in 72 seeds of six scenarios | `tests/protocol/test_role_table.py` |
| `Withholding` goes up the voting teams and down again. Messages a step, at 8, 70 and 1,000 machines | 56, 4,830, and by its formula 999,000 | 14, 138, 1,998 | `tests/simulation/test_width.py`, `tests/protocol/test_withholding.py` |
| `prepare_next_view` on sets. Lines and comparisons at 1,000 machines, when one leaves | 2.6 million, or 7.6 if sharded | 112,000 and 136,000 | `tests/protocol/test_leader_work.py` |
| When a quarter leaves | 4.1 and 10.3 million | 175,000 and 198,000 | |
| When half arrive | 2.3 and 4.2 million | 70,000 and 79,000 | |
| It chooses again only on news, or after a heartbeat. A tick without news | As above | 29 to 528 | |

The tests of `Withholding`'s count and of `prepare_next_view` failed before their changes. In a whole simulated pool, from a notice until a step has passed without that machine,
the leader runs 3,116 lines for each machine at 40 machines and 2,699 at 1,000, or 3,418 and 2,872 if sharded. `test_width.py` requires that this does not rise.
That bound does not see searches of tuples. At 160 machines it caught a planted square in each tick only in the sharded job. The cases of 1,000 machines take 90 to 220 s, so they have the mark `search`.
The simulated sharded job has five pieces. Each machine offers each piece to its owner, so with as many pieces as machines those messages are still a square, spread over the owners.

Word of a withheld slot now waits until every machine has the state, and takes up to four hops.

## What is not built

- **Sums that last.** A sharded job deals again only in a view, and only if its senders have [kept their subtrees](sharded-losses.md). A slow holder is not relieved. Rules 18 to 22 exist only in the model.
- **The roles marked +.** The member still reads `behind` and `needy`, and no one function plans a step from the roles.
- **A spare that fetches and proves during the step before its first.** An entrant does both in its first step.
- **Recalls within a step** still end the view, as does a cover in a step that saves, or once a stop is asked for.
- **A hung worker without `balance`** has no design. It cost a pool of four 185 s.
- `departures.review` and `should_resize` are linear at each tick while a machine leaves or is wanted. `seating._gap_for` is quadratic when many listed hosts return at once.
- The calm step's roofline at 128 machines.
