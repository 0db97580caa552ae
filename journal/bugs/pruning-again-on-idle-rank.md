# Pruning a layer twice stopped the job if a rank had no records

**Found by** an independent test of the PyTorch connector.

**How it showed.** The masks differed between the ranks, with exit 4.

**Cause.** torch ranks the weights by a tensor that only a forward pass recomputes, and a rank with
no slot makes none.

**Fix.** Every rank recomputes the pruned tensors after the commit and before the update, which is
where the forward pass left them.

**Test.** `PrunesTwice` in `tests/pytorch/test_plain_twins.py`, which compares `train` and
`backward` bit for bit with a loop that has no samestep. It fails on d97963f.

**Cost.** One product for each pruned tensor in a step.

**Other ways.** Not covered: an evaluation that only some ranks take part in, between the update and
the pruning, and a pass that reads `module.weight` under the older `weight_norm`. Both still end in
exit 4, and neither in a wrong model.
