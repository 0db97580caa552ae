# Locked and pinned memory

## The problem

A result is a private mapping of the agent's buffer, kept from step to step
([shared-memory.md](shared-memory.md)). We undid a program's writes to it when it was given back,
and took it that only a write makes a page stop following the file. But Linux also copies a writable
private page when it is locked or pinned, and under `mlockall(MCL_FUTURE)` it copies the whole
mapping as it is made. So the very call that was meant to refresh a result froze the old one, before
the agent had refilled it. One worker exited 0 with 51,647 for 51,040. With two workers the wrong
sum showed as a crash or a drift, and `train` died of `EINVAL`, since `MADV_DONTNEED` refuses locked
pages.

## Options

| Option | Verdict |
| --- | --- |
| Refuse a process that has locked memory, by `VmLck` at `join` | It stops correct programs, and misses a later lock and every pin |
| `munlock` each mapping after making it | Too late: the copy is made inside `mmap` |
| Map results read-only | A write through `torch.from_numpy` is a segmentation fault |
| Look for copied pages only when a result arrives | Right, since the contents are final by then, and any later copy is a true one. But remapping a result that was written to then delays the step |
| Look when it is given back, and again when it arrives | Chosen |

The weights of `train` now follow the machine's copy by being mapped again, which works on locked
pages. Under `MCL_FUTURE` they are copied at once, count as written, and each worker updates its
own, as the plain loop does.

## The cost

The second look reads the page map only if the process has had a page fault since the first.

| For a result of 64 MiB | Microseconds |
| --- | --- |
| No fault since | 2 |
| A fault, huge pages | 98 |
| A fault, small pages | 670 |
| Taking a result in the main job, 4 workers on a busy machine: before; after (medians) | 71; 119 |

That job's step took 35 to 38 ms, so the mend costs about a thousandth of it.

## What `join` tries

`mmap(2)` leaves open whether a private mapping shows later writes to its file. So nothing rests on
that unless a trial on two pages shows that each page either follows the file or is reported in the
page map. If not, every result is mapped anew when it arrives, and `train` shares nothing. `join`
also passes two values through a sealed buffer and a result, and stops if either is harmed. Both
trials together take under 2 ms.
