# Lanes for mixtures and phases

## Problem

The block order cut an epoch into one stretch for each lane, and then asked which source and pass
each place belonged to. A step's places lay a stretch apart, so they could all fall on one source,
and lanes far apart were in different passes. The order has to give each step its shares, keep each
source's passes in sequence, and still keep a rank on a few blocks, with no table and no world size.

## Options

Only the last was built. The others were weighed on paper.

| Option | What goes against it |
| --- | --- |
| Keep the lanes, and offset each lane's pattern of sources | It evens the shares only on average, and passes still overlap |
| Give each source fixed columns | Shares become multiples of one over the batch, and a source with less than that gets none |
| Draw `n` goes to lane `n mod L`, listed by lane | The lanes with an extra draw form one run that circles. At 1.5 draws a lane that moves a rank by up to a sixth of all lanes |
| **Choose the source as the full shuffle does, and deal its draws to lanes by halving** | A lane's column drifts by a few places from step to step |

A step takes a run of each source's draws, exactly as under the full shuffle. Within a pass, half of
the lanes get `floor(n * share)` of the first `n` draws, and so on down. That is the rule by which
sources are interleaved, and it has a closed form: a column finds its lane in `log2(lanes)` rounds.
All lanes end a pass together. A phase's end leaves one run of unread draws in each lane, and the
next phase deals out what is left of that pass before it begins another.

A source gets at most as many lanes as it has draws in a step. With all its lanes, a source of 1% in
a step of 1,024 would drift over hundreds of lanes on every rank, and each would cache their blocks.
So the draws are dealt anew when the batch has doubled or halved. That looks only at the past, so
such a phase may change its batch at any step.

The property test checks every step's shares, and that no record of a source is two reads ahead of
another. Version 1 fails 59 of its 80 seeds. Version 2 passed those and 1,000 more.

## What stays as it was

A first phase of one source keeps the lanes of version 1. They were right there, since the epoch is
the pass, and they drift less. So a new job on one Parquet corpus has the digest that it had, as has
every job under the full shuffle. The price is that such a phase keeps its limit on changing the batch.

## What it costs

Three Parquet sources of 360,000, 100,000 and 40,000 rows, in groups of 200, with 256 lanes and
weights 0.72, 0.23 and 0.05. One rank read one epoch through the real reader, with no spare cache.

| Batch | Ranks | Rows decoded for each row used, version 1 | Version 2 | Most blocks held, version 1 | Version 2 |
| --- | --- | --- | --- | --- | --- |
| 1,024 | 8 | 1.10 | 1.35 | 208 | 220 |
| 1,024 | 64 | 1.22 | 2.37 | 26 | 74 |
| 1,024 | 256 | 1.56 | 4.58 | 7 | 44 |
| 64 | 8 | 1.06 | 1.71 | 63 | 218 |
| 64 | 64 | 1.12 | 4.19 | 8 | 80 |

A source's draws in a step also come from fewer lanes than before, so over many steps it is mixed
from fewer blocks at a time. That was not measured.

## Stored jobs

A worker states its settings before it can know the job's. So its `Start` has the newest version that
it knows, the job's version is that of its first `Start`, and the leader sends it with `Admit`. Forks
copy that entry, and so inherit the version. An earlier release refuses a job that this one has run.

The same records with other `--lanes` were a new source, with new ids and a new pass. The ids are in
the ledger before the version is known, so they stay. Under version 2 the pass goes on.
