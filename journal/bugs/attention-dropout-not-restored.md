# The dropout rate of `MultiheadAttention` was not restored

**Found by** an independent test of PyTorch programs.

**How it showed.** The loop set `self_attn.dropout`, a worker was killed, and the job exited 4.

**Cause.** A layer's settings were taken from its `__constants__`, which some of torch's layers leave incomplete.

**Fix.** A table adds the missing ones. It comes from comparing the constructor of each class in `torch.nn` with its list.

**Test.** `SettingsThatTorchDoesNotList`, in `tests/state/test_layouts.py`.

**Cost.** None.

**Other ways.** Taking every argument of the constructor would add sizes. No older snapshot lists those, so restoring one with
moved layers would reset them.
