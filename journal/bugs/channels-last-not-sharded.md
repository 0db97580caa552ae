# `shard=True` refused weights in `channels_last` (mended)

**Seen.** `experiments/torch_under_churn/oddities.py` exited 2 with "the weights 'conv.weight' of `Sharded` must be in `state` too", though the model was there.

**Cause.** The check that a restore fills each weight's memory counted only the state's arrays in C or Fortran order. The tests had a transposed matrix, which is in Fortran order.

**Mended.** It counts any array that has no gaps. `test_weights_whose_channels_come_last_count_as_saved`.
