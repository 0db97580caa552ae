# Hardware that computes wrongly: naming the machine, and what follows

[The audit](audit.md) finds a wrong slot. This entry is about wrong states, and about what the job does with either finding.

## The problem

One bit changed in the state of one machine of four. The job halted at the first two votes that differed, and blamed the program. Three machines agreed, and often no commit was wrong at all.

The obvious mend is to count the votes and copy a sound state to the odd machine. That is wrong twice over. The machine's gradients since the last comparison may be in the ledger. And a
program in which one rank alone changes the weights looks exactly the same: it would have its change undone, and end with 0 in a model that its author did not mean.

## The design

A `Finding` in the ledger names the machine. Nothing is committed until new workers have replayed from before it was last sound: the *review*. All of that follows from the ledger, so a new leader or a resume does the same. A review
that has failed [stays failed](bugs/suspect-with-new-dir-reviews-itself.md).

**Counting.** A vote lists each rank that has digested its state, and a digest only for those that dissent. So sound votes still merge, and a difference inside one machine gets to the leader too.
Once a tally has a difference, nothing but a finding or a halt may end the view, or a fault in that moment would lose it.

**Who replays.**

| Option, for a wrong state | Verdict |
| --- | --- |
| Without the suspect | The first plan. A job with no spare cannot. And one that shrinks has no last rank, so a mistake of the program's on that rank would vanish |
| With it, under its old rank | A second difference could be the machine's or the program's |
| With it, under another rank, and states compared at each step | Chosen. One replay checks the history, the rank and the machine |

A wrong slot or published update is different: the machine could repeat its error and so hide it. There it is left out, for a spare or by shrinking. A job that can do neither halts.

An independent test gave one machine wrong slots, and later a wrong state. The state's review began after the first wrong slot, and its fork ended in a wrong model. So a review that differs where the state was still sound now becomes
that of a wrong slot. Doing so for every finding would have one flipped bit cost 32 audits' worth of steps.

**Two holders.** The usual piece has two, so there is no majority. My first guess was that the holder which complains is the faulty one. It is as often the sound one: an owner with wrong moments publishes wrong weights, and
the other holder's update then fails to match them. The second guess was to blame the owner whenever the replay differs. But a machine that spoils all its pieces complains of its partner's too. So a
`Tie` records both digests, and the replay's own digest of that piece decides. Votes therefore have a digest for each piece, and no longer for each copyset, which changes with the machines. It costs a second replay.

The simulator's `holders` then failed 16 of 300 seeds. In five, the two could not be left out, the owner repeated its error, and the sound holder was named. In six, the suspect published wrong weights in its own review, and
a sound step was called wrong. So in the review of a piece, every holder tries each update before the vote. In that of a state this did harm: wrong weights spoil the sum, and then both claims. The rest were the referee's own fault, or were not traced.

## The program or the machine

No test of the bits tells them apart: a fault may be large, and a mistake small. What can be had is whether the difference comes again, and where.

| A program that | Is caught because |
| --- | --- |
| Changes the state on one rank | That rank differs in the review, on another machine |
| Does so unless `step.replayed` | The passes in doubt run with that false |
| Does so on rank 0 once, by a clock or a file | A difference on rank 0 halts the job after the review. The price: so does a single flip there, until a resume |
| Lacks something in `state`, so that a restarted worker drifts | The odd worker needs a sound *twin* that got its state at the same step. Without that rule the self-test's failure would become a finding, and a replay from step 0 would pass |
| Is not deterministic | It differs on a second machine in the review, or on half of the machines in a run |
| Changes a rate or a counter on another rank once, by a clock or a file | Faults hit bytes by their share, and nearly all bytes are in arrays. So this halts after the review too. An independent test found four such programs ending with 0 in the first version |
| Changes an array in that way | It was not caught at first. Now the job halts [unless just one bit has flipped](bugs/single-change-taken-for-a-fault.md) |

A machine is kept out only after two findings under two ranks, and only for that run: whoever resumes may have mended it. Its record stays, so one more finding is then enough.

Evaluations are read back from the ledger in a replay, so a review would pass over one that a wrong state had spoilt. The job halts there too.

## How often states are compared

The period was set by size alone: 1 MiB a step, and 64 steps at most. A survey took 0.3 to 0.6 ms for 4 MiB, 5 to 6 ms for 64 MiB, and 52 ms for 1 GiB (three calls each, one process on five cores of a busy host). I allow 64 MiB for each second
of a step, which is 0.5% by those figures. With all of a machine's workers at it, memory is shared and it will be more. That was not measured.

| Option | Verdict |
| --- | --- |
| Each worker times itself | Ranks would choose different steps, and a state counts only if all digest it |
| The leader sets `check` | That also prepares a checkpoint, which costs far more than the digests |
| The directive has the shortest of the last four steps, from the ledger | Chosen. Below 0.25 s nothing changes, since 64 such steps are only 16 s |

## The checkpoint that a review needs

For a state, the one that a resume needs will do. For a slot the mark trails by 32 audits. Keeping just the newest checkpoint below it would pin one for ever, since all later ones are released before the mark gets to them. So
the first above it is kept too.

## Evidence

The simulator's `hardware` has one machine flip its state once, always or one time in four, or the program change one rank, under the other faults. In its first 600 seeds, 304 reviews passed, 187 machines were kept out, 40 halts named the first wrong step
and 143 blamed the program. The referee checks each of these from its own account, and catches three planted bugs.

## Limits that only repeated work would lift

A number that was computed once is as plausible wrong as right, so only a second computation can refute it. These verdicts come from that argument, and no fix was built for any.

| Gap | What would have to be repeated |
| --- | --- |
| No audits by default under `job.steps`, or without `balance` or a sharded pool | Slots, by a step function that has not agreed to further calls |
| A small error in a slot that was not sampled | Every slot, as `--audit 1` does |
| No piece is compared with `copies=1` | Each update, as `copies=2` does |
| A flip reaches a commit between two comparisons | Every rank's digest of the whole state, before every commit. The job does exit 4, and its fork is right |
| The faulty machine is lost before it is found | All steps since the last comparison, at every loss of a machine |
| An evaluation by a machine with wrong slots | The evaluation |
| Two machines err alike | The slot or the update, on five machines |

If every ledger is lost just at a finding, `verify` of the shared folder exits 0. A real job showed that, and exit 1 if the loss came 8 s later. The copy is then that of a job which was killed just before the comparison,
so a faster copy could only shorten that time.

## Left open

- `odd-machine-halts-a-replay` does not fall to this. There all states agree, and it is the sums that differ from the ledger, which says nothing of any one machine. An audit of the replayed step now does, given three machines.
- A retry for another fault, between a flip and its comparison, gives other bits, and exits 4 with no finding.
- With `copies=1`, nothing is compared with a holder's piece.
- A program that differs at random can have a sound machine kept out, for as long as it takes to differ on another. The job then halts, and clears that machine.
