# Telling two histories apart

## Problem

An election compares terms and lengths. Those order the logs that one set of coordinators wrote, and
nothing else. Coordinators that take up the shared history begin at term 1 again, and so do a fork's.
A set that has lost a majority reuses terms too. A host that returned with such a log could
[win the election](bugs/old-host-wins-election.md) or [be spliced in](bugs/old-host-splices-ledgers.md).
The only guard was the digest of the first entry, which a job shares with all its moves and forks.

## Options

These were weighed on paper, and only the last was built.

| Option | Outcome |
| --- | --- |
| Keep the term in the shared history | The lost hosts went on past it, in later terms |
| Take terms from the clock | The old hosts win again if they are started once by mistake |
| A new id at each take-up and fork | A lost majority has neither, and released ledgers have no ids |
| Store how much of a log is committed | A new format, and released ledgers would stay unguarded |
| **Compare the entries** | Kept |

## What was built

A job's leader appends an entry only when it has learned the one before. So in every ledger of every
release, all but the last entry is committed. Those entries, and the learned ones, are *settled*.

1. Coordinators hear each other only once the digests of their settled entries agree, up to the shorter
   log. A short log agrees with many, so each newcomer is also compared with the peers already admitted.
2. A candidate adopts the highest position among the logs that have every settled entry. Within one set of
   coordinators that is the highest position anyway, so the model-checked rules choose as before.
3. A non-voter fetches its last entry again, since that one was not compared.
4. The rollback guard's note holds the list of coordinators. A host that returns to another list is no voter.

Where logs differ, nothing is adopted and `launch` exits 2. The shared history could show which side was
abandoned, but that side may hold steps that `status` confirmed, so the choice is the user's.

## Evidence

The simulator's scenario `moves` starts a ledger six times on any three of six hosts, with take-ups
and faults. It requires that no disk loses a settled entry, that no log is joined to another, and that
diverged logs stay as they are. Taking out any of points 1 to 3 fails it, and each is a planted bug in
`tests/simulation/planted.py`. The exhaustive model was not extended.

The first version of point 2 compared only lengths. One seed in 3,000 then had a log that was just long enough,
and whose last entry stood where another log had a settled one. A promise now carries digests of both.

## What is left

A log's last entry may be committed without its coordinator knowing ([a step that it knew of is kept](bugs/last-entry-replaced-in-silence.md)). If that is all by which it has
diverged, it is replaced in silence. For the same reason a stateless job's ledger that a fork continues
at its very end passes for an old copy of the fork's, and loses its final halt.

## Cost

Each coordinator keeps 8 bytes for each entry. Logs of unequal length take one more round trip before
an election. The reading tools read every ledger of a folder, where they read only the best.
