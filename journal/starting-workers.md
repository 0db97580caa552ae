# Starting workers: a template for two libraries, and a rehearsal

## The problem

A job's first silent machine cost the time-out + 2.3 to 4.6 s, and its second only + 0.7. With 32
workers, memory was 27% over its goal, all of it in interpreters.

The first was imports. A standby loaded what a worker on its machine had been seen to import, and a
new spare had seen none. It fell back on the script's leading imports, which miss a late
`import torch`, and always miss `torch._dynamo`: the first optimizer imports that, in 1.0 s. Eight
workers on four cores then paid it twice over. The agent may not be sent the names of modules, so
the spare has to find out for itself.

## Options

**A new interpreter for each worker and standby** is what we had
(`experiments/standby_interpreters.py`). Nothing is shared, and a new spare is cold.

**Read the source for imports.** It cannot see what a library imports later, nor a variable that is
set first. A standby that loads NumPy under other variables may compute other bits.

**Run the program once, and fork it where it first asks for its rank.** That shares most. But a file
that it has opened would have one offset for all workers, and a temporary folder one name.

**A template that loads every library.** We began here, with a guard for each hazard: threads,
descriptors, a look at `RANK`. The generators ended it. A fork must reseed them, or unseeded draws
are equal on all ranks. It must not if a library seeded them as it was imported. From outside,
the two look alike.

**A template that loads only NumPy, torch and samestep** is what we kept. Those are most of the
time and the memory, and data loaders fork them every day. A standby is a fork that goes on to
import the rest for itself, as before. One guard remains: if an import leaves a thread or an open
file, as starting CUDA does, each fork starts a new interpreter. That has been tested with a
stand-in for torch, and on no GPU.

**A rehearsal** tells the template and a new spare what to load. A throwaway fork runs the program
in silence, until it asks for its rank, calls `join`, or would write a file, connect or start a
process. Programs must already bear a worker that starts at any time and is killed. At the first
start a rehearsal ends at the import of NumPy or torch, so nothing heavy is imported twice.

## Figures

From `experiments/small_machines.py`: two machines of 8 workers and a spare, each confined to four
cores of one AMD EPYC, with 64 MiB of state and a time-out of 2 s. A normal step takes 0.1 s. Each
figure is one run.

| | Interpreters | Template |
| --- | --- | --- |
| The first silent machine, torch imported late | 6.1 s | 2.8 s |
| The second | 2.7 s | 2.9 s |
| The first, with torch imported first and an optimizer | 5.3 s | 2.7 s |
| That program: from the start to its first step | 5.6 s | 4.2 s |
| That program: a machine that has worked from the start | 3,242 MiB | 2,390 MiB |
| That program: an idle spare | 1,978 MiB | 538 MiB |
| A killed worker, on one machine, whose step takes 0.03 s | 0.24, 0.28 s | 0.27, 0.27 s |

| Memory on one machine, 64 MiB | Goal | Interpreters | Template |
| --- | --- | --- | --- |
| `main_job.py`, 8 workers | 959 MiB | 899 | 804 |
| `main_job.py`, 32 workers | 2,495 | 3,111 | 2,677 |
| 32 workers of a bare loop that imports only samestep | 2,495 | 2,996 | 2,491 |

A bare worker now has 8 MiB of its own, and not 23. The benchmark's have 13, with psutil and the
lists that make its manifest. Filling the gaps in the template's heap, so that forks would write to
fewer of its pages, saved 4 MiB in all and was dropped.

A program that asks for its rank before it imports torch still finds a new spare cold: 4.4 s.

## What is left of a killed worker's 0.2 s

| | ms |
| --- | --- |
| The kernel ends the process, and a standby begins | 24 |
| The roll call, and a donor's snapshot. The program's set-up takes 45 ms beside them | 82 |
| Restoring and checking the state | 33 |
| A new buffer, and its first filling | 56 |
| The sum, and the commit | 28 |

Half is fresh shared memory, twice. `experiments/fresh_memory.py` fills 64 MiB of it in 52 ms, in
43 if its pages are mapped first, and in 28 with `pwrite`. None gains more than a tenth of the gap.
A buffer kept warm would cost a vector of memory. We left it. The next two steps digest the whole
state, and take 30 ms longer each.

A checkpoint costs its machine the same snapshot and digests: 70 ms on one step, and about 50 over
the next five while it is written. Once a minute, that is 0.2%.

## Wrong guesses

- We expected the template to shorten a killed worker's gap. The standby was warm already.
- On 8 machines, steps had grown slower after each fault, and we suspected recovery. Here ten
  killed workers left nothing: 31 ms a step before and 28 to 34 after each, with 7 to 10 ms of CPU
  in old and new workers alike, and 38 in the agent before and 31 after. That leaves the machines'
  drift, or spares slower than those they replaced. Neither has been shown.
- We ended a rehearsal at any read of all the variables, since a copy hides a look at `RANK`. But
  torch imports tqdm, which reads them all. `items()` now leaves the rank out, and a copy still
  ends it.
- We rehearsed only the leading imports at the first start. `import samestep` loads nothing, so a
  script with no other import shared nothing: 2,929 MiB for the bare loop.
