# One rank could train in eval mode, and the job exited 0

**Found by** an independent test of the PyTorch connector.

**How it showed.** Rank 0 left `eval()` on for part of an epoch. With a state of a few MiB, nothing
noticed.

**Cause.** The modes were sent only in the steps in which the whole state was digested.

**Fix.** Every rank that had records sends its modes with every vote.

**Test.** `test_a_rank_that_trains_in_eval_mode_between_two_comparisons_is_named` in
`tests/pytorch/test_stops.py`.

**Cost.** One more walk of the modules in each step. Not measured.

**Other ways.** Comparing the modes at the end of the pass, as other settings are, would stop a
correct program whose loss function calls `train()` itself.
