# A replay overwrote the metrics that a step had recorded

**Found by** an independent test of the operator's tools, at commit d97963f.

**How it showed.** The loop recorded a timing in `step.metrics`, and the job was stopped at step 10 and resumed.
`steps` then listed the replay's timing for step 9.

**Cause.** A step's metrics travel in the next commit or checkpoint. The first commit after a resume carries those of
the last replayed pass, and `postmortem/series.py` let the last entry win.

**Fix.** Once a view has restored all workers, later entries only add names to the steps that were committed before it.
Other entries for one step are reports of the same pass by different ranks, and the largest value is kept, as the manual says.

The leader could have left those metrics out. But after a kill the replay is the only source of the last step's, and
mending the reader also gives back the first values of runs that are already stored.

**Test.** `test_a_replay_leaves_recorded_metrics_alone`, in `tests/interface/test_metrics.py`.

**Cost.** None. `status` and Prometheus still show the latest value that any pass gave.
