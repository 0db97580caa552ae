"""Advice that errors of several layers give alike."""

WHOLE_MODELS = (
    "Each worker holds the whole model, so remove fully_shard, parallelize_module and the device "
    "mesh. To divide the optimizer's state among the machines, pass shard=True to "
    "`samestep.torch.train`. See docs/pytorch.md"
)
