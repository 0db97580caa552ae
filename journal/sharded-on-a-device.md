# A sharded optimizer for a model on a device

`shard=True` refused CUDA, which a trial as a new user ranked as the largest gap. No GPU was at hand, so **nothing here is measured**, and the
design adds no new call to CUDA. On the stand-in device a job has the bits of the same job on the CPU, through kills and a resume at another size.

| Question | Options | Chosen |
| --- | --- | --- |
| Where slots are added | On the device, as for unsharded keys, only whole subtrees would cross. But each partial sum is as large as the model, and the device's memory is what sharding is to save | On the host, by the code that the CPU uses. Every slot's gradient crosses |
| Who starts a copy | The courier's thread does not know the stream that made the gradient | The backward pass's hook, through `Crossing`. The courier waits for the copy, so its limit also bounds the gradients on the device and in pinned memory |
| Small gradients | A copy of under 2 MiB waits for the device, which would stall the pass at every norm's weight | They are joined until they have 2 MiB. The last few wait for the device once, after the pass |
| The old weights, for an update or a coded difference | A copy on the host would spare reads from the device, but would miss a pass that writes to the model | They are read from the device, a piece at a time, without pinning |
| The weights' digests | Copying all weights to the host in each step | The device's scan, with each stretch's offset, which gives the host's digests |

On a real GPU, first measure the unpinned copies of the weights. A rank that gets coded differences reads and writes all of them in each step.
