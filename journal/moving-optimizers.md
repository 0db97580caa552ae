# A sharded optimizer's way in and out

A trial as a new user found that a running FSDP job would lose its moments here: state at `join` was refused. And `load_sharded` gave
arrays and lists that torch could not load.

## In

Pieces are built in step 0, on their holders, and again whenever that step is run again.

| Option | Verdict |
| --- | --- |
| Take the state out of the optimizer when the loop begins | A worker that is replaced in step 0 gets its state from one that has dropped it, and would build zeros |
| **Leave it in the job's first state, and drop it in the first pass** | Chosen for `load_state_dict`. Every holder has the same source, and a replay from step 0 needs no file. But each worker holds it whole for one step |
| An argument of `train` that names a file | The settings, such as the rate, belong to the first state, which is fixed at `join` |
| **`load_optimizer` before `join`, which leaves the tensors in their files** | Chosen for large states. A step hook refuses an optimizer that never reaches `shard=True`, which would otherwise start from zeros in silence |

A holder reads one parameter's entry at a time, and keeps it for that tensor's next piece. torch's own `dcp.load` joins the ranks' shards.
An 8-bit moment is loaded into a tensor of its own class, since a float32 one would have to be quantized again.

A file that changes between two holders' reads needs no check of its own: they compare their pieces in that step.

## Out

A `state_dict` numbers its parameters, and the pieces name them. Matching by shape would be a guess, since groups reorder them.
So from the first pass on, a checkpoint's header lists each optimizer's names. That is in no digest: runs of 0.6.0 with AdamW and with
Muon in bfloat16, stopped there and resumed here, ended with the digests of 0.6.0's own unbroken runs.

A first version wrote `torch.save` files, and opened torch's files by their paths. But both are pickles, of which samestep has none.
So `export` puts the groups into the safetensors file's metadata, as JSON, and the program itself opens what `load_optimizer` reads.
`load_state` joins the pieces only for a key that is asked for by name. Programs call it without `keys` to get the model, and would need several times the memory.

## What it costs

AdamW on two machines that shared four busy cores, in one run each. The larger model has 50 million weights, and 384 MiB of state.

| First state | To the first pass, 0.13 million weights | 50 million | The worker's peak | Its private memory at step 9 |
| --- | --- | --- | --- | --- |
| None | 0.4 s | 4.1 s | 1,487 MiB | 574 MiB |
| `load_optimizer`, from a DCP folder | 0.6 s | 5.2 s | 1,546 MiB | 640 MiB |
| `load_state_dict` | 0.8 s | 6.7 to 9.6 s | 1,892 MiB | 619 MiB |

The last figure was first 994 MiB. The guess was a reference that the job kept, but the tensors had been freed, and `malloc` had kept their pages. So the second pass trims the heap.
Exporting that state took 3.6 s and 826 MiB.
