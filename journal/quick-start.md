# Starting a job, and a replacement, sooner

## The problem

A NumPy job of ten steps took 1.2 s to its first step, and 3.4 s of CPU time. The tests start thousands
of such jobs. It had six interpreters: the launcher, three coordinators, the agent and the template.
Timing each import by CPU time, on a busy machine, gave 0.44 to 0.52 s for each of them. In a role that
was 0.12 for our own modules, 0.10 for NumPy, 0.07 for typer and 0.04 for asyncio. Parsing a command line
added 0.11, since typer 0.37 loads pydantic for it.

And a replaced worker of a PyTorch job spent over a second importing `torch._dynamo` for its first optimizer.

## The roles

| Option | Verdict |
| --- | --- |
| Lazy imports | Only `rich` in the launcher was needless: 0.05 s, and now loaded only for a terminal. No module of ours took over 0.01 s |
| A process that forks roles on request, as the template does workers | Not built. It would serve restarts too, but is one more process that a fault can strike |
| Forking from the running launcher | Not built. The child would have its event loop, signal handlers and connections |
| **Forking *blanks* before the launcher's loop begins** | Chosen. Each waits for a command line. A restart is a new interpreter, as before |

A fork shows its parent's command line, and people, tests and benchmarks find an agent by that.
`PR_SET_MM_MAP` lets a process without rights point the kernel at another. If the kernel refuses, the blank calls
`execv`. That branch was not run, since this kernel allows it.

No blanks are made if the launcher has a thread, as it does once it has used an object store, or if a
`sitecustomize` from outside the standard library is loaded. Tracers use that to run once in each process. So do
several fault tests, whose roles are therefore new interpreters.

**What went wrong.** A blank ends by running the exit handlers, as Python would. The first version also ran those of the
launcher, and so deleted the temporary folder of `replay`, `fork` and `check`. We had thought of the clean-up
code up the stack, and not of that which was registered.

## The template

It used to cut each opening import down to `numpy` or `torch`. It now runs those of NumPy, torch and
`samestep.torch` in full, and `samestep.torch` imports `torch._dynamo`. So the order is that of plain
`python`, which [the guessing template](bugs/18-template-imports-too-early.md) had broken.
[starting-workers.md](starting-workers.md) has the options that lost.

It costs two things. A variable that a script sets after `import samestep.torch` comes too late for dynamo,
with a launcher or without. And a script that imports late gains nothing.

## Figures

2a9d4b1b and the changed code took turns on an idle virtual machine with 32 AMD EPYC cores. Each figure is the median of three
starts or kills. The first three rows have no torch, and the last starts no role, so each shows one change.

| | Before | After |
| --- | --- | --- |
| `benchmarks/start.py`: to the first step, s | 1.23, 1.24, 1.22 | 0.95, 0.82, 0.83 |
| To the end, s | 1.74, 1.78, 1.68 | 1.42, 1.16, 1.15 |
| CPU time, s | 3.35, 3.48, 3.45 | 1.94, 1.72, 1.67 |
| `benchmarks/recovery.py --program adamw --workers 4`: a killed worker, s | 1.30, 1.27, 1.40 | 0.28, 0.21, 0.23 |

The goal of 0.3 s for a worker is met. **That of 0.7 s for a start is missed.** The launcher and the template
still import one after the other. To overlap them the launcher would have to start the template before it has read its
options, and then hand it to an agent that is not its parent. The template cannot be a fork of the launcher, since
it needs a worker's hash seed, threads and preloaded library from its first instruction.
