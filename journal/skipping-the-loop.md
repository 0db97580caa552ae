# A restarted program that skips its loop

**Problem.** The state is [restored when the loop begins](restoring-when-the-loop-begins.md). So `if not os.path.exists("model.pt"):` around the loop, with the export below it,
[wrote the first weights over that export](bugs/skipped-loop-exports-first-weights.md). The job exited 2 only afterwards.

**Decision.** `join` shows the first state, as before. `worker/skipping/` then finds out as early as it can that the program will not come to its loop.

| Then | What happens |
| --- | --- |
| Steps are left, if only for a replay | Exit 2, with the line. Under a launcher not even a `finally` runs |
| None is left | The worker starts again at the same step, and `join` gives it the last state. If that one does go to the loop, it starts again with the first |
| None is left, but the job carries data | The job goes back to a checkpoint, since only the loop restores that |

A mark in the launch's log of sources tells the next worker, so no message has changed, and the agent sees an ordinary crash. Three at one step end the job.
Plain `python` finishes its job and replaces itself. Reading `job.first_step` or `job.restarted` no longer does anything.

**How it finds out.** `sites.py` follows the loop by name, from `map_reduce`, `steps`, `train` and `backward` to each `for` and `next`. `watch.py` traces the frames that led to `join`, and the program's functions that
have such a place or an exit. It acts at the first instruction from which no jump, handler or caller leads to one. Any doubt makes it say nothing, and the skip is then found where the job's `with` ends.
So this reader of source chooses no state: it only brings forward what would happen at the end. Its mistake would be an exit 2 or a needless start.
That takes a program which passes one loop by, and reaches another through an installed library that finds it by a text.
At first the reader gave up on a function that was decorated, stored or chosen by `getattr`. It now follows such a value through variables, attributes, containers, arguments and results,
and counts each call that may get it as a way to the loop. It gives up only if a library may keep the value for later.

| Option | Why not |
| --- | --- |
| The last state in `join`, and a second start at the loop | [The earlier entry](first-and-last-state-in-join.md) called that exact, which was a wrong guess. A correct preamble that appends to a log, or fills a cache if there is none, would keep what it made of the last weights. Every finished job would start twice. And it misses a finished job that replays, as with a list of losses or a new argument |
| Restore in place where the skip is seen | `params = state["params"]` above the guard would export the first weights, with exit 0 |
| Refuse a write before the loop | The manual opens its log there |
| Record in the ledger where the loop was | A guard is often added by an edit, and jobs of 0.4.0 have no record |

None of those was built. Nothing was timed. A restarted worker parses the files that name the loop, up to 4 MiB, and traces at most a million events.

## Why some skips can be refused only afterwards

Take `upload(w); if enough(): sys.exit(0)`, and the loop below. Up to the end of `upload`, a run that will exit does the same as one that will train.
The second is correct, and must upload the first weights. So nothing can stop the first before the upload, or give it other weights. A trial run does not help, since `enough()` may
ask the server about that very upload. The same goes for a choice that only running the program can show, such as `modes[name](job)`.
A better reader of source would move that border, but cannot remove it. With steps left, such a job exits 2, and deletes no checkpoint, so `load_state` gives the export back.
`test_an_export_above_the_choice_is_refused_only_afterwards` has both programs.

A file, unlike an upload, can be [put back](bugs/hidden-skip-overwrites-export.md). A second start cannot undo a write, so it is now [allowed only after none, and where the source shows the skip](bugs/skipped-loop-has-one-state.md).

## A fork has its parent's first checkpoint

A fork of a job with no seed [refused a program that kept `job.first_step`](bugs/first-step-stops-a-fork.md). It now gets the checkpoint of step 0, so nothing needs comparing.
No view may begin below the fork's own first step. Every fork pays one more copy of the first state, since `fork` cannot know whether the program has a seed.
Excusing the values that equal `job.first_step` would have missed `12 - job.first_step`, and passed a wrong number that is equal by chance.
