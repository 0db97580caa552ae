# A new user's trial

The tests were written with the source open, so they cannot show what a newcomer trips over. For
this trial a model played a PyTorch user: a fresh clone and virtual environment, torch 2.13, and
only the README, `docs/` and `--help` until every step was done.

## The trial

The program is a 58-line DDP classifier with BatchNorm, dropout, AdamW, a cosine schedule, clipping,
logging and evaluation on rank 0, and an export. The data is 6,035 JSON lines in five files: 285
steps over three epochs. The port added 8 lines and removed 19, and ran at the first attempt.

| Run | Result |
| --- | --- |
| `run`, 4 workers | The reference digest |
| A worker, an agent and the leader killed, a resize, SIGKILL to everything, a resume, SIGTERM, a resume on 3 workers | The same digest. `load_state` equals the export |
| `launch` on two loopback addresses, SIGTERM, the local folders deleted, `launch` on three others, a resize | The same digest. `verify` passes on the shared folder |
| `show`, `replay`, `timeline`, `metrics`, `status --watch` | As documented, except for the missing loss. The timeline was not opened in Perfetto |
| `fork --skip` with another clipping norm | `diff` finds the first changed step, and `verify` lists the skip |
| `fork` past a record that crashes the loss | The job goes on |

No fault changed a bit. Of some 40 deliberate mistakes, most got a message that named the remedy,
such as plain `python`, torchrun, a missing state entry, a changed seed and a wrong `--skip`. The
surprises were nearly all habits carried over from DDP.

## What was changed

| Surprise | Change |
| --- | --- |
| `zero_grad()` left as the loop's first line trained nothing: accuracy 0.27 against 0.85, exit 0 | In the first two steps, an optimizer that finds its gradients cleared is refused |
| `status`, `show`, `metrics` and `timeline` had no loss for a PyTorch job | Slot 0 broadcasts the mean as `loss` |
| `loss.item()` raised, since the loss was a float | It is a tensor |
| One failed assertion printed five tracebacks in 161 lines, and a wrong manifest path 222 lines | One traceback, a line for each repeat, and the exception again at the end |
| A killed worker left no line in the log | Its agent logs the signal |
| `samestep.torch` was missing after `import samestep` | It loads on first use |
| `status` on a running job's shared folder said `interrupted`, which invites a second launch | It adds that the job may still be running |
| A wrong `--host` was answered with "give --host" | It says that the name is not in `--hosts` |
| A fork ignored a new `--lr`. An epoch's last step gave BatchNorm one record | Documented, each with a remedy |

### The loss in the ledger

The ledger keeps scalar results, and the loss travelled in a pair, weight and weighted sum. Two
scalars would cost nothing, but a reader would have to divide them, and the timeline would plot a
sum that dips at every short step. So the mean is a second reduction, which depends on the first and
runs while the gradients are summed.

Its cost was lost in the noise. On two machines of two workers, at a load of 50 on 32 cores, steps
took 7.1, 16.0 and 16.7 ms with it, and 17.5, 17.6 and 10.5 ms without.

### The loss's type

The first fix was `np.float64`, a float that has `.item()`. But DDP scripts often put the loss in
the dict that they save, and `torch.load` by default refuses NumPy scalars. A tensor is what the
ported code had before.

### Who prints a traceback

Printing only when the job gives up would hide every crash that a retry cures. A worker cannot know
what its predecessors printed. The agent can, so workers send it the text, and it tells repeats by
their frames' files and lines. The ledger keeps the whole text, since the log may be gone in a week.

## What was left

- An exception in the loop's body under `if job.rank == 0` never stops the job. The replacement takes
  the next step's state from another rank, so a typo in a periodic export costs every export, and
  the job exits 0. Each crash is logged. Stopping at the third from one place would also stop a
  month-long job for three hiccups of a logging service.
- An exception in the body of step 5 is reported "at step 6", the step that the rank was to run next.
- After `state` is corrected the job needs a new folder, since step 0 was committed with the old keys.
- `replay` refuses the uncommitted step that keeps crashing. Resuming the job runs it.
- `fork` and `diff` take a run as an argument, and the other commands as `--dir`.
- `run` takes a file, with no `-m`.

## Porting from the README and the tutorial alone

Each of these trials gave a model only those two pages, and a DDP script of its own to port. Every port ran at
the first attempt, and kept its bits through kills and other numbers of workers. The first had nine surprises, the second
three, the third, a GRU tagger, two, the fourth, an image classifier, one, the fifth, a recommender, two, and the sixth, a diffusion model, two.
The seventh, a forecaster, had none. The pages were mended after each trial, so that is one clean trial and no rate.

| Surprise in the third to the sixth | Answer |
| --- | --- |
| Lines that were logged under `not step.replayed` came twice after a resume, in passes that had evaluated | The tutorial had called it a plain guard, and now gives the exception. `step.replayed` could turn true once `evaluate` has returned. But a flag that changes within a pass is a worse surprise, and a released program may decide its best loss under that guard |
| An epoch's timer made a resume replay from step 0, even of the finished job | That is the rule for data outside `state`, which does not judge what the data is for. The tutorial now says so, and how to mark a timer |
| The tutorial did not say where the gradient's norm can be read in the loop | It does now |
| A finished job trained on when `epochs` was raised, after a notice that read like a refusal | The tutorial says so, and the notice ends by saying that the job goes on |
| A job that had ended by `break` logged three epochs again | The same exception as the first. Three of these trials met it, so a guard that also serves passes which evaluate is worth building |
| A finished job that was run again made no pass, so a variable of the body was missing after the loop | Only the page on determinism had said so. The tutorial does now |
| The tutorial seemed to say that a kill prints nothing | Reworded |
