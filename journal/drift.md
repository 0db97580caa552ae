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

## NaN

The same survey looks for NaNs, by array. Arrays that had one from the start are meant to. `max`
finds a NaN with no temporary array. For 16-bit floats we take the maxima of their bits instead,
since NumPy's own arithmetic on them is not vectorized.
