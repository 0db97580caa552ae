# Zero copies that a program cannot corrupt

## The problem

A copy of 64 MiB takes 5 ms, and the whole sum of eight takes 6. So `part.buffer` and results have
to be shared memory. But the contract says that changing an array after contributing it, or writing
to a result, never changes what anyone sees and never crashes.

## Options

| Option | Why it fails |
| --- | --- |
| Clear NumPy's `writeable` flag | Views made earlier stay writable, and `torch.from_numpy` ignores it |
| `mprotect` | The write is a segmentation fault |
| Checksum the buffer when it is contributed, and again later | It detects and does not prevent, and costs two more passes |
| Map it privately after contributing, and shared again next step | Right, but every step rebuilds 16,384 page-table entries |
| Move the shared mapping aside with `mremap`, and put a private one in its place | Chosen |

With addresses aligned to 2 MiB, `mremap` moves 32 page tables and touches no page. The program's
old views then look at a copy-on-write mapping. `MREMAP_DONTUNMAP` leaves no moment at which another
thread's `mmap` could land in the hole.

Results are private mappings of the agent's buffer, kept across steps. A private mapping follows the
file until a page is written, and from then on that page is stale. So before reuse the worker looks
for written pages in `/proc/self/pagemap`. We guessed 0.2 ms for that, and the profile said about
0.9 ms for 64 MiB. It is now skipped when the process has had no page fault since it last looked.

A buffer goes back to its pool only when the last view of it, in any process, is gone. That one
rule covers kept results, sums that are still running for an aborted attempt, and half-received
frames.

## A trap

Adding a worker's second slot into its first buffer in place would save memory. But a program that
reads its gradient's norm after contributing it would then see a partial sum, which depends on the
world size. The library adds in place only into memory that the program never saw.
`tests/interface/programs/meddling.py` tries all of these.

## Regions that outlived a fault

The short soak failed once because an agent's descriptors grew from 81 to 102. We first blamed the
data threads' stripes, whose number fitted. A listing of the descriptors showed regions of shared
memory instead, 21 to 49 of them, rising and then falling at once. That is how Python's rare full
collections look, so something that a fault leaves behind holds regions in a cycle. At 64 MiB a
region, that matters. Collecting at each new view hid it: in three soaks an agent held 10 to 20
regions throughout.

The cycle was between an `Attempt` and its `Packs`, which kept a bound method of it. The attempt in
turn kept dead workers and their contributions. Closing an attempt now breaks the cycle, and the
collection is gone. `tests/faults/test_garbage.py` kills workers under agents whose collector is off,
and lists what only the collector could have freed.

## Results are copies

The rule above held in one process only: see `bugs/result-changes-in-child.md`. The program now gets
a copy of each result. So the worker maps the agent's buffer shared, and the search for written pages
before each reuse is gone.
