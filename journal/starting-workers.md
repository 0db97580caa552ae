# Starting workers: a template for two libraries, and no rehearsal

Every worker is now a plain fork of the template. The standbys and rehearsals below were both built
and taken out again; [the last steps](#which-variables-a-library-sees) say why. The template
later came to [load more](#a-real-program), for all workers alike. That was taken out too, when it
[changed what a script computed](bugs/18-template-imports-too-early.md).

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

**A rehearsal** told the template and a new spare what to load (`experiments/rehearsal.py`). A
throwaway fork ran the program in silence, until it asked for its rank, called `join`, or raised an
audit event for a write, a connection or a process. It was fast, and we took it out: see below.

**The script's leading imports** tell them now. Nothing of the program can have run before those.
The template stops sooner, at the first library that it does not share, which might set a variable.
A new spare adds `torch._dynamo`. That reads 280 variables as it loads, among them
`TORCHINDUCTOR_USE_FAST_MATH`, so it is added only if the script has no later import and names
nothing like `environ`.

## Why the rehearsal went

An independent check broke it four ways. `os.open` with `O_CREAT | O_EXCL` took a lock file, and the
real workers waited for ever. `mkfifo` and `torch.save` raise no audit event. And libraries were let
write as they loaded, so a program installed as a package ran with all its effects.

A list of events cannot be complete, so we weighed having the kernel refuse the effects. This one
has Landlock and seccomp. Neither was built, because refusing writes is half the problem:

- A read can be an effect. It drains a fifo, and a filter on system calls cannot tell a fifo from a
  source file. Landlock goes by folder, and a fifo may lie beside the script.
- A program that loads its data before `join` would hold a copy more, on every machine.
- A program whose write is refused may take another branch, and teach us other variables.
- Older kernels would need the static way as well.

The cost, on 20 cores of one AMD EPYC that others were using, one run each. The benchmark's program
is the worst case: it imports psutil and its own modules first, and torch inside `main`. The last
column is that program with `import numpy`, and for faults `import torch`, put at its top.

| | Rehearsal | Leading imports | And libraries first |
| --- | --- | --- | --- |
| `recovery.py --faults machine`: the first silent machine | 2.60 s | 3.50 s | 2.47 s |
| The second | 2.58 s | 2.56 s | 2.41 s |
| `main_job.py`, 8 workers (goal 959 MiB) | 805 MiB | 899 MiB | 801 MiB |
| `main_job.py`, 32 workers (goal 2,495 MiB) | 2,677 MiB | 3,066 MiB | 2,673 MiB |

Another run, beside a fault test, took 5.05 s for the first silent machine.

## Which variables a library sees

A standby used to load every library under the variables that one worker had after its first step.
`import torch` and then `os.environ["OMP_NUM_THREADS"] = "2"` gave first workers one thread and a
replacement two, and the job ended in other bits. A variable that was deleted again, or made from
the rank, did the same.

Loading nothing early once any variable has changed is simpler, but setting one before the imports
is common, and each such program would have had cold replacements. So a finder on `sys.meta_path`
notes the variables as each import begins, for each rank, and a standby repeats that. When it gets
its rank it compares with that rank's notes, and starts a new interpreter if they differ. The
template takes nothing from the notes, since it could not take it back.

That left a rank that is new to the machine, and so has no notes. We first gave it a standby if no
other rank had set a variable, which is wrong for `if rank == 0: os.environ[...] = ...`. Watching for
the first `putenv` and starting again would keep the speed, but runs the start of the program twice.
So such a rank now gets only the leading imports, as on a new spare. A program that imports late pays
about a second more for each lost machine, where it had paid that only for a spare's first turn.

The outside check then found the next hole. A standby followed one rank's notes, and a library that
was missing from another rank's passed the comparison, though that rank might import it later under
its own variables. A standby now loads only what every rank on its machine has imported.

The next check found two more: a library that overrides a variable which the program has just set,
and one that reads `RANK`. That made five wrong results from one cause. Loading a library early moves
it past the program's own statements, and no record of variables can make that the same thing. Our
wrong guess was that the holes could be counted.

**So the notes are gone** (`experiments/import_notes.py` keeps them). A standby runs the import
statements that open the script, exactly as written, and nothing of the program can precede those. If
one looks up its rank, the standby starts again and stops short of it. The cost falls on programs that
import late: each replacement waits for those imports. With hourly crashes, even five seconds is
0.14% of the rate.

**Then the standbys went too** (`experiments/leading_imports.py`). Even the leading imports saw another
world in one: another `__main__`, other cores, and no rank in `os.environ.items()`. Our own guess at
`torch._dynamo` changed real torch's bits. That was nine wrong results from one cause, and each patch
had been found wanting within ten minutes. Now every worker is the same fork of the same template, so
there is no difference left to find. That is the rule we should have begun with. With torch imported
first, a killed worker costs what it did. Imported late, it costs the import, about 1.4 s.

## Figures for the template, with a rehearsal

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

A spare that was cold took 4.4 s.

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

## A real program

The figures above had no optimizer. With AdamW each replacement imported `torch._dynamo`, and the gap
was a second or more. We also counted only the longest step, though a fault slows four.
`benchmarks/recovery.py` now adds up the time lost over all of them.

| Option | Why not, or why |
| --- | --- |
| A worker for each rank that waits in `join` | It runs the script's start twice in every job, beside the live worker, and doubles the memory |
| A fork of each worker, frozen at `join` | A replacement would share its predecessor's draws, temporary names and file offsets |
| Patching torch so that an optimizer does not import it | It rests on private names, and `transformers` imports it anyway |
| The template loads it, for every worker | We built this one (`worker/start/ahead.py`) |

Our earlier guess at `torch._dynamo` changed bits because only replacements got it early. Now first
workers do too, so a fault cannot make a difference. What remains is a difference from plain Python:
the import reads 280 variables, and a program may set one after `import torch`. So the template notes
the names. If the script holds one of them, the template starts again and loads less. If other code
changes one before `join`, that worker starts again in a new interpreter, on each of its starts. That
runs the start of such a program twice, which we had refused for all programs, and accept for these.

Two differences are left. The import sets `TORCHINDUCTOR_CACHE_DIR`, so a library's `setdefault` of
it comes too late. And a module that imported a function of torch's by name does not see the
program replace it. Neither depends on a fault.

Each figure is the median time lost, with 4 workers, on 32 cores of an AMD EPYC that other jobs kept
a third to fully busy. torchrun loads no checkpoint.

| | A step | 0.2.0 | Now | torchrun |
| --- | --- | --- | --- | --- |
| A tiny model with AdamW, 5 kills | 0.01 s | 1.52 s | 0.11 s | 4.29 s |
| A Llama of 135M parameters from a folder, 2 kills | 2.0 s | 11.5 s | 7.9 s | 10.5 s |

On a quiet machine 0.2.0 took 1.13 s for the tiny model, and torchrun 3.09. Loading ahead took that
model's gap from 1.38 to 0.16 s by itself. For the Llama it moves 2.3 s of imports into the template.
Since the template freezes its objects, the search for objects left out of `state` has less to walk.

**The goal for the Llama was 3 s, and we missed it.** These are the parts of one replacement, in
seconds, before and after [the work on copies and digests](checkpoint-stalls.md). All traces have
the imports loaded ahead. The first ran on a busier machine, and a range spans two later ones.

| | Before | After |
| --- | --- | --- |
| The script's start. Beside it and after it, the donor ends its body and copies its state | 1.65 | 1.5 to 2.1 |
| Restoring the state and checking it | 1.14 | 0.53 |
| Digests and checks before the first body | 0.93 | 0.26 |
| The first body, where a normal one takes 1.5 to 1.9 | 2.2 | 3.0 to 3.5 |
| The witness's slots | 1.7 | 2.1 to 3.0 |
| Digests and checks in each of the next two steps | 0.9 | 0.3 |

Three computes follow each other: the one that was lost, the new worker's own, and the witness's. So
3 s is out of reach where a step takes 2 s, unless survivors take over the lost rank's slots, and
only `balance` allows that. The rest is mostly fresh memory. In one profile the first body spent
1.3 s in `posix_fallocate` for its 540 MB of gradients, and in another 0.26 s. A new worker could
map those buffers while it waits for the state, if it were told their sizes. That is not built.
Huge pages for `malloc` halved the restore's copy, to 0.15 s, and left the gap as it was in one run.

### Could the template do without it?

`ahead.py` patches the environment and the loader, so we tried to delete it. With
`benchmarks/recovery.py --program adamw --workers 4`, in two alternating runs of five kills on a busy
machine, the median time lost was 0.24 and 0.24 s with it, and 2.28 and 2.49 s without. It stays.

One guess went. It had looked for "optim" in the script, and so missed every program that builds its
optimizer in another module. Now a script that opens with torch always gets `torch._dynamo`. One with
no optimizer pays for that once on each machine: 77 MiB, and the import's time.

It still looks for the names of those variables in the script. That can only make it load less, and
without it a script that sets `HF_HOME` after its imports would start twice in a run with no fault.

### A start that runs twice

The search read only the script. So a helper module that set `TORCH_LOGS` or `HF_HOME` after
`import torch` made every worker start again, in a run with no fault. Three ways were built.

| 8 workers on 4 cores, a tiny model with AdamW | Memory, MiB | First step, s | A killed worker, s | Starts twice with no fault |
| --- | --- | --- | --- | --- |
| The template loads for every worker | 394, 383 | 6.3, 5.6 | 0.19 | If a variable is set in a way that the search cannot see |
| First workers load for themselves, and the template afterwards (`experiments/first_workers_load_themselves.patch`) | 1,138, 1,148 | 7.6, 5.8 | 0.20 | Never |
| Nothing is loaded ahead | Not run | Not run | 1.44 | Never |

Memory is the proportional size of the template and the workers, in two alternating runs. A kill is
the median of three from `benchmarks/recovery.py --program adamw --workers 4`. The machine was an
AMD EPYC of 32 cores under a load of about 35.

The second way costs 95 MiB for each worker, but that is not why it lost. A program that replaces
`torch.nn.MSELoss` after `import torch, transformers` has its own class in
`transformers.loss.loss_utils` if it loads that module itself, and torch's if the template did. We
ran both. So a first worker and its replacement would compute with different functions, although
their variables are equal. That is the old fault of the standbys, and worse than a second start,
which changes no bit and says what to do. The third way is exact, and about 200 lines shorter, but
a kill takes seven times as long.

So the first stays, and the search now follows imports through the program's own modules. It
leaves out a name that is only looked up, or every helper that reads `HOME` would slow recovery.
A second start is left where an installed library sets the variable, or its name comes from a file
or is computed. No search of the source can see those.

### What the proofs cost

From `experiments/proof_costs.py` and the traces. The tiny model's figures are medians of three runs,
and the Llama's single runs.

| | Tiny | Llama |
| --- | --- | --- |
| Steps 1 to 5: with the self-test; without; in 0.2.0 | 0.20; 0.08; 0.07 s | 18.3; 11.8; 12.0 s |
| A resume, from the command to its third new step: now; in 0.2.0 | 5.4; 5.9 s | 23.2; 21.6 s |
| A live replacement: the witness's slots | 0.003 s | 1.7 to 3.0 s |

## Wrong guesses

- We expected the template to shorten a killed worker's gap. The standby was warm already.
- On 8 machines, steps had grown slower after each fault, and we suspected recovery. Here ten
  killed workers left nothing: 31 ms a step before and 28 to 34 after each, with 7 to 10 ms of CPU
  in old and new workers alike, and 38 in the agent before and 31 after. That leaves the machines'
  drift, or spares slower than those they replaced. Neither has been shown.
- We held that a rehearsal was no worse than a worker that is killed as it starts. But that is a
  fault, and a rehearsal happened in every job.
