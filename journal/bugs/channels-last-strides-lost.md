# A restore lost `channels_last` on 1x1 and one-channel weights

**Found by** an independent test of PyTorch programs.

**How it showed.** A CNN in `channels_last` kept a copy of its early weights, was resumed, and went back to them. It ended in
another model, with exit 0. One that rebound its weights, or changed its format in the loop, exited 4 at every resume.

**Cause.** Such a tensor is contiguous in both formats, and torch picks the kernel by the stride of its axis of length 1.
A snapshot recorded those strides only for views.

**Fix.** It records them for every tensor to which a restore might give others, and the restore sets them last.

**Test.** `ChannelsLastIsChosenLater` and `ChannelsLastWeightsAreRebound`, in `tests/state/test_layouts.py`.

**Cost.** An entry in the record for each such tensor. No digest covers strides, since stored digests must not change.
