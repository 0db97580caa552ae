# A pod that started after the finish failed the Job

**Found by** an independent [reading of Kubernetes' documents](../reading-against-documents.md).

**How it showed.** The manifest's command, started on an empty disk after the others had finished, waited for a leader. It has not run on Kubernetes.

**Cause.** A launch cannot tell a late host of this run from an early one of the next. Kubernetes can, by the Job's id.

**Fix.** A pod that sees the finish leaves a mark with that id on the shared volume. A later pod of the same Job exits 0, and a new Job runs as before.

**Test.** `test_a_pod_that_comes_after_the_finish_succeeds_but_the_next_job_runs`.

**Cost.** An empty folder for each finished Job.
