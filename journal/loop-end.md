# The loop's end, and checkpoints by name

## The problem

The ledger knew the steps but not where the program left its loop. After a `break`, `load_state` gave
the untrained model, a restart trained on, and a `break` with a checkpoint due replayed for ever. An
export on rank 0 was skipped if that rank died, and the folder kept an older model.

## Telling a break from an exception

Python closes the loop's generator in both cases, and does not say which it was.

| Option | Outcome |
| --- | --- |
| Wait for the other ranks while the generator closes | An exception on one rank would hang there, and errors raised in a finalizer are lost |
| Look at the caller's bytecode | Wrong behind `tqdm`, `enumerate` or our own `backward` |
| Decide in `Job.__exit__`, or when the program ends | Kept |

By then the code after the loop may have changed the state, say by loading the best weights. So the
worker digests the state when the generator closes, and one worker on each machine keeps a copy for
the checkpoint. All of them keeping one would double a machine's memory just as the job ends.

So an agent must ask another worker if the one that it asked leaves the loop without a copy. It kept
one flag for "was asked", and the simulator found the hang that this allows (`followers`, seed
17522034). A paused worker was asked for the states of steps 14 and 15. Its answer to the first cleared
the flag, it then took the `break`, and nobody was asked again, so the job waited for its last
checkpoint for ever. The flag is now the step that the worker owes, and only that step's state clears
it. The abort when a donor exits read the same flag. We first suspected a save that was reported under
an older view, but no save had begun.

`bar = tqdm(loop)` holds the generator, so it never closed. The loop is now an object whose
`__iter__` makes a second generator, which only the `for` holds. That also exposed
`for epoch in range(3): for step in loop`, which trained one epoch in silence. A wrapper of a
wrapper still hides the `break`, and the manual says so.

We first gave a late worker the final state and an empty loop. It then took the `else` of a
`for ... else`, or missed `stopped_early = True`, where 0.2.0 had been right by replaying everything.
Now every worker takes the `break` itself, at the price of a replay when one dies after the loop.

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
