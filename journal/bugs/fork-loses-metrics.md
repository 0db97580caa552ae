# A fork lost the metrics of one step

**Found by.** An independent test of the operator's tools.

**How it showed.** A fork of a fork had no metric for the step before the first fork. With a rebuilt
state, the step before had the rerun's metrics.

**Cause.** A step's metrics travel in a later entry. For the last shared step that was the fork's
checkpoint, which came from the scratch job, and which the next fork dropped.

**Fix.** The `Fork` entry holds whatever the parent lists for the shared steps and the copied
entries do not. That also serves `state=None`, and a follower's late metrics.

**Test.** `test_forks_list_the_metrics_that_their_parents_list`, in
`tests/postmortem/test_verdicts.py`.

**Cost.** A new last field of that entry, with a default.
