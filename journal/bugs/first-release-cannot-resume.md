# A PyTorch job of 0.1.0 could not be resumed

**Found by.** An independent test of the operator's tools.

**How it showed.** Every resume exited 4, with other bits for the keys `loss` and `torch.used`.

**Cause.** 0.2.0 split those two results off from `torch.tally`, and a resume now replays a step.

**Fix.** For a step whose keys show that 0.1.0 ran it, the replay compares each other key by the two
bytes that the ledger has for it. The first attempt left the two new keys out of the step's digest.
That failed, because `torch.tally` changed its layout too.

**Test.** `test_a_torch_run_of_the_first_release_resumes_unless_its_gradients_differ` in
`tests/postmortem/test_released_runs.py`, on a run that 1d03edf wrote.

**Cost.** The proof of such a step has 16 bits for each key, and leaves out the loss. The job ends
with the same model as an unbroken one, but its digest mixes the steps of two releases.
