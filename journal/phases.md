# Phases: changing the data without moving the past

## The problem

The data plan was frozen at step 0. To anneal on another mixture, a user began a new job, whose
order started each source afresh, so it repeated what the first job had read. The batch schedule
was frozen too.

Two things must hold at once. A source keeps its place from one phase to the next. And the order
stays a pure function of the step, whose past does not depend on phases that are added later: a
user decides on annealing after the run has begun, and `replay`, `show` and `verify` must still
give the old steps' records.

## What was hard

With a full shuffle, a source's place is one number: how many of its draws are taken. Parquet and
Arrow are read by lanes, and a lane works through its own stretch of the epoch. After half an
epoch, a source has up to 4,096 separate runs of draws taken, with holes between them.

| Option | Past stays | Nothing repeated or skipped | Verdict |
| --- | --- | --- | --- |
| Lay a phase's lanes out over the phase's own steps, so that it takes a prefix | No. The first phase's lanes would depend on where the second begins, and released jobs laid them out over the epoch | Yes | Rejected on paper |
| Begin each source's next pass in a new phase | Yes | No. Most of a pass is dropped, and what was read comes again at random | Rejected on paper |
| Keep the holes: a phase numbers the unread draws from 0, and takes runs of those | Yes | Yes | Chosen (`core/order/unread.py`) |

The third is also one mechanism for both orders, since a full shuffle is the case of one run. No
released order changes: the golden tests pass with the same `ORDER_VERSION`.

Sources are numbered by first appearance, because both the record ids and the shuffle's key come
from that number. They are recognised by their content and not by their name, since `web.json`
alone and `web` in a mixture must be one source. A manifest without files has only its name.

## Costs

`experiments/phase_costs.py`: 8 sources of 400 million records, a batch of 26,700, one of 512
ranks, CPU time on a busy AMD EPYC.

| Phases | Planning, full shuffle | A step's ids | Planning, 4,096 lanes | A step's ids |
| --- | --- | --- | --- | --- |
| 1 | 3 ms | 0.20 ms | 7 ms | 0.56 ms |
| 3 | 5 ms | 0.19 ms | 24 ms | 0.59 ms |
| 30 | 36 ms | 0.20 ms | 1.5 s | 0.71 ms |
| 100 | 117 ms | 0.20 ms | 16 s | 0.73 ms |

Holes add up, so planning with lanes is quadratic in the phases. Every worker pays it once in
`join`. Schedules in practice have two to five, so the limit is 100 and nothing was done about it.

The plain order lost its shortcut for one source. That made 15,600 ids take 0.59 ms for 0.35, which
is under 1 µs for each step that they cover.

## A wrong guess

I expected a change of the batch after the last commit to be always harmless. With lanes it is not:
a lane's stretch is as long as all that the lane will take in the epoch, so a later batch size moves
where the lane began. The ledger's check therefore compares the layout of the epoch under way, when
a source is read in blocks (`protocol/data_plan.py`). The way round is to begin a phase at that
step, with the same manifest, since a phase's lanes see only the batch sizes before its end. What is
left: a job on Parquet that planned a larger batch for later in the epoch cannot begin a phase
before that step.
