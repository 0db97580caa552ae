# Finding drift within 64 steps

## The problem

Each vote carried a digest of one 128 KiB slice of the state. A 64 MiB state took 512 steps to
cover. In the known case a rank drifted for 290 steps, was copied to a replacement, and the job
exited 0.

## Options

| Option | Bytes hashed a step | Outcome |
| --- | --- | --- |
| The whole state at every step | All | The only complete answer, but 200 MB a worker for the headline GPT |
| Slices of a 64th | A 64th | Even, but the walk in mixed radix gave no bound for nested states, and a proof needs whole digests anyway |
| The whole state every 1 to 64 steps, by its size | A 64th, or about 1 MiB | Kept. It deleted the slices, names the array, and is what a replay compares |

The period comes from the state itself, so all ranks agree on it with no message. The price is one
slow step in 64 for a large state.

## Never copied

With two survivors, the steps after a fault compare the donor with the other. With one, nothing can.
Always replaying in that case would make every kill in a job of two workers cost minutes. We trust a
lone survivor only if the last commit compared the whole state, which holds for small states.
`recover-origin.md` says why a lone survivor is now always kept.

One window stays open, in any design that does not hash every step: a difference that only dead
ranks could have shown. If rank 0 alone changes the state once, and dies before the next check, the
job goes on with the others' state.

## A checkpoint with one writer

The writers of a checkpoint compared a digest of their files. With one machine, or one sound disk,
nothing was compared. The votes covered most of it, but had two gaps: they left out the layers'
settings, and the checkpoint before a stop could fall on a step at which a large state is not
digested. Both are now closed in the votes, which all ranks cast, and the files are no longer hashed
a second time.

| Option, weighed on programs and not built unless kept | Outcome |
| --- | --- |
| Report the file's digest even if the write fails | It misses a hung disk, and every job on one machine |
| Vote on the settings that the snapshot holds | It stops a correct program whose function sets a layer to suit its records, as in `pool.kernel_size = x.size(2)`. The writers' comparison had that fault on several machines |
| Vote at every step on what the *loop* did to the layers | Kept. It costs a second walk over the modules, 0.01 ms for three layers and 0.5 ms for GPT-2, and finds a drift in the step after it |
| Ask every rank for a digest once a stop is requested | It needs a second kind of vote |
| Check the state in the step before a stop | Kept. `--until` knows that step ahead. A requested stop waits one more step if the running one is not checked, which happens only with a state of over about 1 MiB |

The first form of that vote stopped any two ranks whose passes had changed different things. But a
loop that resets what the function has set changes nothing on a rank that had no records. So ranks
have drifted only if they also differ in how the pass left the layers.

Train and eval mode are still compared after the function has run, since it may call `train()`. So a
module that one rank leaves in eval mode in the job's very last pass no longer stops a job on several
machines. On one machine it never did.

## A follower's passes

A review found a silent wrong result. A follower has no vote, and its first vote afterwards tells only
of its last pass. So a dropout's `p` that it alone changed in an earlier pass went unseen, and the job
exited 0 with another digest.

| Option, weighed on programs and not built unless kept | Outcome |
| --- | --- |
| Compare all settings when the follower enters | It stops a function that sets a layer to suit its records |
| A running hash of the passes' changes | Ranks that are right may change different things, and a new worker lacks the hash's start |
| Remember which settings its passes changed, and compare those when it enters | The others' function may have set them since. It also misses a change that the follower alone left out |
| Send the voters' findings with each step's results | Kept. It needs no new message, and a backlog on one machine holds them too |

That compares many more passes of ranks with no records, so we looked at the rule again, and it was
wrong. If the function sets two layers and the loop resets one, such a rank differs both in what its
pass changed and in how it left the layers. A test of that program exited 4 when the follower entered.
Ranks now report each setting apart, and have drifted only if they differ in one that some rank's pass
has just changed. Unlike the old rule, that does not depend on the order of the votes. It costs two
integers in a vote for each setting that is no longer as it was at `join`, so most jobs send none.

One pass can still go unchecked: the supplier's findings say nothing of it if all that machine's
workers were restored at that very step.

## An extended job whose last pass called `eval()`

A program that calls `eval()` because a pass is its last leaves that mode in the final checkpoint. The
extended program does not call it there, so it is another program at that step. The extension ends in
the digest of an unbroken run, but `replay` from the old final checkpoint exits 4. 1f57569 gives the
same digests and the same exit, so we left it.

## NaN

The same survey looks for NaNs, by array. Arrays that had one from the start are meant to. `max`
finds a NaN with no temporary array. For 16-bit floats we take the maxima of their bits instead,
since NumPy's own arithmetic on them is not vectorized.
