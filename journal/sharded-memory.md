# A sharded machine's memory

**The problem.** The goals were a peak of 3 times the weights and 0.7 GiB on 8 machines, and twice FSDP2's speed on capped links.
`benchmarks/large.py` trains a GPT whose embedding and head are a third of it. With 0.38 GiB of float32 weights and links of 2,400 Mbit/s, the first
sharded version took 3.17 to 3.30 s a step beside FSDP2's 6.48 to 6.72 s. But its peak was 2.8 GiB, for a goal of 1.84 and FSDP2's 1.25 to 1.33.
So memory was the gap.

**What is measured.** Summed PSS misses a shared file's pages that no process has touched, and divides the libraries among the machines of a
host. The benchmark counts each shared file once, whole, and gives each machine all of its libraries.

| Held at the end of a step, in weights, with 3 copies on 8 machines | Before | Now |
| --- | --- | --- |
| The weights, old and new | 2 | 2 |
| The moments, and the sums | 1.125 | 1.125 |
| The gradient, kept for a retry | 1 | 0 |
| The owner's trial, and the compressed form of its results | up to 0.375 | 0 |
| In a view's first step, the snapshot that started the workers | 1 | 0 |

**The gradient is freed as it leaves.** The data threads say when a reduction has read its last input, and the agent then drops the
piece. The run is *spent*: another attempt at the step runs its body again. A restarted worker has to compute its slots anyway, and the others now do so beside it.
Under `--recover origin` no body may run twice, so there the gradient is kept. A witness digests each piece before it goes.

| Option, of which only the last was built | |
| --- | --- |
| Free it all when the norm comes | It needs no change in C. But nothing is freed during backward, or in a job with no norm |
| Give each piece back to the worker's pool | The worker reads no message during backward, and a pool keeps its peak |
| **The worker gives the memory away** | Each step needs fresh pages. In huge pages, getting and filling a GiB took 0.56 to 0.59 s of a core, and filling a pooled one 0.19 s |

**Freed heap is given back.** After `train` had moved the parameters, `malloc` kept their old memory. The agent kept that of the payloads
which had waited for the slowest machine. With 0.2 GiB of weights on 4 machines, in one run each, `malloc_trim` took a worker from 327 MiB to 225 and an agent from 142 to 104.

Those two changes, in turn with the first version on an idle host, three runs each:

| | A step | The largest machine, after the second step | From launch to exit |
| --- | --- | --- | --- |
| Before | 3.36, 3.55 and 3.34 s | 2.55 to 2.67 GiB | 2.83 to 2.97 GiB |
| After | 3.70, 3.45 and 3.35 s | 1.92 to 1.96 GiB | 2.12 to 2.18 GiB |

**The first snapshot.** What was left of the difference between the last two columns was the state that had started the workers, which lasted until
the first commit. It now goes once every machine has called `update`, since all have the state by then. On the 4 machines, in one run each, that
took the first step's peak from 1,401 MiB to 1,250.

**Both goals are missed.** With the pieces in the checkpoints, and one of those among three timed steps, [a step](../docs/performance.md#sharded-state) was 1.88 times as fast as
FSDP2's, and the peak was 2.16 to 2.21 GiB. The timed steps peaked at 1.97 to 2.09. We had guessed that freeing the snapshot would close that difference,
and did not find out whether the peak is now at the start or at the last checkpoint. No larger model was run.

**What is left.** With three copies the floor is 3.125 times the weights, so the goal's slope needs `copies=2` or more machines. The old weights must
outlast an abort, and the sums the commit, because [the update comes before the commit](sharded-step.md). A machine with several slots also
held a partial sum for each of its subtrees, until [gradients streamed](streaming-gradients.md).
