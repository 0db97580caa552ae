# The loop's end, and checkpoints by name

## The problem

The ledger knew the steps but not where the program left its loop. After a `break`, `load_state` gave
the untrained model, a restart trained on, and a `break` with a checkpoint due replayed for ever. An
export on rank 0 was skipped if that rank died, and the folder kept an older model.

## Telling a break from an exception

Python drops the loop's iterator in both cases, and does not say which it was. If a variable holds a
wrapper, as in `bar = tqdm(enumerate(loop))`, it does not even drop it.

| Option | Outcome |
| --- | --- |
| Wait for the other ranks while the generator closes | An exception on one rank would hang there, and errors raised in a finalizer are lost |
| Look at the caller's bytecode at the drop | Wrong behind `tqdm` or our own `backward`, and it cannot tell `sys.exit(0)` from an error |
| Keep a snapshot at the drop, and decide when the `with` ends | Released in d97963f. A caught exception passed for a `break`, and the code after the loop ran before the job had ended, or although it never would. Nine bugs came of it |
| Refuse a loop whose end was not seen | It would stop `while ...: next(steps)`, one of our ordinary programs |
| Trace every pass | Right, but a pure Python sum in the pass took 5.6 ms in place of 1.5, and an AdamW step 2.0 ms in place of 1.7 (Python 3.11, a loaded machine) |
| `sys.monitoring` | It is not in Python 3.11 |
| Trace from the drop, and whole passes only if no drop is sure to come | Kept |

After the drop, the program's frames are traced by instruction. If the next one to run is in an exception
handler, the exception is read there. Otherwise the loop was left on purpose. A trace function, unlike a
finalizer, may wait and may raise. So the worker ends the job at that place, exactly as after a last
step, and the kept snapshot is gone, with the rule of who keeps it.

Before Python 3.13, a frame's variables are set from `f_locals` when a trace function returns. Our search for
unsaved objects empties that dict, so at first a function lost its variables at a `break`. The outside check caught it.

A drop is sure if a `for`, in a function that is no generator, takes the loop itself or through
`enumerate`. Otherwise each pass is traced by line, in the one frame that has the outermost `for` or `while`
that began after `join`. That covers `groupby`, and `islice` in a loop over epochs. The lines come from the
source's syntax tree, since in bytecode the block that ends in `break` is not part of the cycle.
A debugger's trace function [gets its events passed on](bugs/leaving-seen-late.md).

## Signals

A handler that exits, or sets a flag for a `break`, looks like a purpose. Wrapping the program's handlers would
miss one that is set later. `signal.set_wakeup_fd` reports every signal, whoever handles it, so a loop that is left
after one counts as a stop. If the signal had nothing to do with it, the resume takes the `break` again.

That alone would lose the checkpoint that SIGTERM promises, since a worker that has left in mid-pass has no state
to save. So under a launcher the program's handler of SIGTERM is held back until the job has stopped.

## Workers that missed the `break`

We first gave a late worker the final state and an empty loop. It then took the `else` of a
`for ... else`, or missed `stopped_early = True`, where 0.2.0 had been right by replaying everything.
Now every worker takes the `break` itself, at the price of a replay when one dies after the loop.

That replay also tests the `break`. If one rank broke and all others were killed, the leader believed the
survivor. In the replay the others' loops then ended at that step without a `break`, and the job finished early, or
stopped on whatever the one rank had skipped. A short job with random strikes found it. So the last vote says
whether the rank broke, and ranks that ran the pass must agree, unless the loop had no more steps anyway. Not
recording a lone survivor's `break` would have replayed the pass just the same, with one more rule in recovery.

## `step.replayed`

The released manual put evaluations under `not step.replayed`, and people put the `break` and the
best loss there too. If every worker dies between a commit and the end of its pass, the replay skips
that code, and nothing recorded could show it. So in the loop, `replayed` now means that the pass is
known to have ended: the ledger has a digest of the whole state after it. A pass that evaluated or
broke is never skipped. The cost is a few lines logged twice. In a body the meaning is unchanged.

## A pass that fails

A replacement begins at the next step, so an exception in the loop lost the rest of that pass, and
`sys.exit("diverged")` on rank 0 was retried 31 times until the job exited 0. Making every such
failure final would stop a job for a logger's passing error. Instead the job goes back to a
checkpoint and runs the pass again, and the ordinary limit of three crashes at a step applies. That
deleted the counting of exceptions by line. A kill does not rewind, since hourly kills would then
each cost a replay. It is reported.

## `job.checkpoint(name)`

Saving the state at the moment of the call would need a second kind of checkpoint, unverified and
useless for recovery, written by whichever rank called. So the name rides in the next vote, and the
leader holds that commit until an ordinary checkpoint is durable. No fault can skip it, since the
pass runs again until that commit. The two ways in which this could surprise are refused: a call on
some ranks only, and an array that changes later in the pass.

Pruning used to be one number in each standing. With named, regular and pre-NaN checkpoints to keep,
the leader now answers each agent's list of files with those that may go. That also removes files
that a fault left unnamed. At first it answered only heartbeats, and a job's end left a file over.
