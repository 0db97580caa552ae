# `python train.py`, with no launcher

## The problem

A script that was run by itself stopped in `join`, with advice to use `samestep run`. Under that
command a worker has no terminal, so `breakpoint()` and an editor's debugger did not work.

## Options

| Option | Why not, or why |
| --- | --- |
| A second loop that sums in the process | It would drift from the first, and would leave no ledger to compare or replay |
| `join` replaces the process by `samestep run` | The script's start runs twice, and the debugger loses its process |
| A coordinator and an agent on threads of the process | A debugger stops them, and their signal handlers and `mallopt` become the program's |
| `join` starts `samestep run`, whose agent is given a link to the caller | We built this one. Only `agent/caller.py` knows that the worker is not a child |

The caller is never killed. Where the job would replace a worker, the agent leaves, and the folder
can be resumed. So the self-test is off, and the deadline is too long to matter.

## Where the files go

| Option | What goes wrong |
| --- | --- |
| One fixed folder, which a second run resumes | After an edit, the second run trains nothing or is refused. No Python script behaves so |
| A temporary folder | A day's training, with its named checkpoints, vanishes at the exit |
| A new folder each time, which is kept and named at the start | Folders pile up. We chose this, since it alone loses nothing and always trains |

`$SAMESTEP_DIR` names the folder, and then means what `--dir` means.

## The same bits

A worker has one thread unless `--threads` says otherwise, and plain Python has one for each core.
Sums inside torch and OpenBLAS depend on that number, and by `join` both are loaded, so variables
come too late. `threadpoolctl` sets them. A script may also have called `torch.set_num_threads`
itself, which under `samestep run` wins. We first thought that this could not be told from torch's
default, and meant to override it. But `torch.init_num_threads()` brings back a number that was set,
and otherwise follows OpenMP, so both kinds of script get what they would under the launcher.

That left two differences: work before `join` ran on all threads, and `PYTHONHASHSEED` cannot be set in
a running process. Both gave other digests for ordinary scripts, so the interpreter is now
[started again](bugs/19-plain-python-other-bits.md), and the above serves only where it cannot be.

## How the end is told

An exit handler cannot see the exit code, so it never claims that the program succeeded. It only
closes the link. The job is finished if its loop had ended, or if the `with` block had been left
without an error. Our first version passed every exit on as a clean one, and then printed
"finished after 0 steps" below the traceback of a script that failed before its loop.
