# Thousands of keys, however they are called

[many-keys.md](many-keys.md) put small keys into packs, but only in the plain case. This entry is
about the other cases. `benchmarks/keys.py` measures them all, with 3,000 keys of 4 KiB by default.

## The problem, and the result

A key travelled alone if it belonged to a group, if some rank had no slot, or if slots had called in
different orders. A gather sent one message for each slot. Each row below has its own change, so it
also shows what that change gains by itself.

The times are for 8 workers on an otherwise idle 32-core AMD EPYC virtual machine. Each is the median
of three runs that took turns, and each run's figure is the median of five steps.

| ms a step | Before | After | Against the packed step |
| --- | --- | --- | --- |
| Packed | 101 | 101 | |
| In a group | 1,993 | 124 | 20x, now 1.2x |
| With an idle rank | 1,761 | 100 | 17x, now 1.0x |
| Each slot in a new order at each step | 990 | 175 | 10x, now 1.7x |
| `gather` of 4 KiB from 12,800 slots | 1,048 (two runs; one hit our time limit) | 78 | |

These are single runs on a busy machine, with 4 workers:

| | Packed | Group | Idle rank | Any order |
| --- | --- | --- | --- | --- |
| 3,000 keys of 4 KiB, two agents | 68 | 88 | 72 | 127 |
| 30,000 keys of 256 bytes, two agents | 754 | 784 | 740 | 1,399 |
| 3,000 keys of 22 KB, one agent | 97 | | | 155 |

With 3 workers, the last row was 68 against 136, so sorting 64 MiB is at the edge of twice the time.
The gather took 20, 60 and 219 ms for 3,200, 12,800 and 51,200 slots.

## Groups and idle ranks

Both exceptions had one cause: a pack could be read only by a rank that had made the same one, and
all packs formed one chain, which every slot had to share. Now each group has its own chain, called a
series, and the ring that compares packs holds only the machines that contribute to it. A result
comes to a worker with its listing. Whether a key is packed depends on its op and size alone.

A machine with no slot needs the listing too, since its vote holds a checksum for each key.

| Option | Result |
| --- | --- |
| Put the listing into the spec | Not built. Every chunk carries its spec, and a listing can be tens of KB |
| Put it into the vector | Not built. It would have to survive a mean, a minimum and a maximum |
| Pass it round the ring, idle machines included | Not built. A run of idle machines would hear one after another |
| Each working machine sends it to its share of the idle ones | Kept. A result that comes first waits for it |

## Another order

| Option | Result |
| --- | --- |
| Sort the keys within each pack | Not built. Past 4 MiB, two orders put different keys into the first pack |
| Let agents agree on new packs once they differ | Not built. One agent would do the work for each key that its workers can do side by side |
| Always hold keys back until the rank waits, and sort them | It is the 1.7x above, which every program would pay, and no sum would overlap the compute |
| Do that only after packs have differed | Kept |

We expected to need a message that makes all workers change over in the same step. None is needed.
When packs differ, every rank of the group gets a small key's result alone, which happens at no other
time. And a worker that chooses wrongly, such as a new one, only makes packs differ once more, which
tells it. So the old way of taking packs apart is still what makes the result right, and sorting only
makes it rare.

One odd step should not cost a job its overlap for good, so all workers try the order of the calls
again at each thousandth step. A program that needs sorting pays for that with one slow step. It is
linear too: a job's first step took 0.9 s with 3,000 keys and 10.8 s with 30,000.

Slots that take turns key by key make packs of one key. Those may all agree, and still be slow. A
worker notices that by itself, and then holds the keys of all its slots.

## What failed

- **Holding up to 16 MiB across slots, in case they took turns.** The test that packs do not pile up
  went from 52 MiB to 96. A worker now holds several slots' keys only once it has seen a slot come
  back. That gave 70 MiB, and reusing one block for each slot gave 66.
- **Holding keys in plain copies** (`experiments/sorting_keys.py`). It is simpler, and faster for tiny
  keys, but it loses far more on large ones, presumably to page faults.

  | ms for one slot's 3,000 keys | Not sorted | Pooled memory | Plain copies |
  | --- | --- | --- | --- |
  | 256 bytes each | 3.2 | 15.1 | 9.6 |
  | 4 KiB | 6.1 | 18.5 | 18.7 |
  | 22 KB | 8.6 | 30.4 | 66.3 |

- **Counting on the simulator for a result that overtakes its listing.** A planted bug there survived
  368 seeds, and a longer search of over three minutes, where three other bugs in packs fell
  within 30 seeds. That case has a test of its own.

## The gather

Each slot's row was a message, and the agent went through all of its rows for each chunk of the
result. Both grow with the slots. A worker now copies the rows of each whole subtree of its slots into
one buffer, so an agent holds a few pieces for each worker. Rows of 2 MiB or more still go uncopied.

Two more loops grew with the slots of a scattered group: the test of membership, and hashing the spec
at each call. They went in the same change, and we did not time them apart.

## Names that change at each step

A coordinator kept every list of keys, only to name the keys of an old step. The lists are in the
ledger anyway, so it now reads back to the last commit that has one. That could be a million reads. So
it remembers the steps whose keys then lasted for 1,024 steps, and never reads further back than that.
Remembering each step that changes them was simpler, but would still have grown with every step.

With 30 new names at each step, a coordinator gained 2,635 bytes a step over steps 6,000 to 9,000.
Now it gains 14 over steps 10,000 to 15,000, and 27 with fixed names, which is noise.

The benchmark showed a second leak that we had not been looking for. Agents and workers remembered
the last 1,024 packs, whatever their size. With 3,000 new names at each step they gained 1.8 and
2.6 MB a step. A pack is now forgotten after at most eight steps without use.

## What is left

- Slots that wait at different places in their keys still make packs that differ, sorted or not.
- Gathers, broadcasts and barriers are never packed, so thousands of those keys still travel alone.
- A packed key costs a step 20 to 35 µs, of which packing takes 2. We have not looked into the rest.
