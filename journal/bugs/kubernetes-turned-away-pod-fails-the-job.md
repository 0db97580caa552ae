# One pod that was turned away made Kubernetes end the whole job

**Found by** an independent test of the operator's tools, with the manifest's command as four processes. No cluster was run.

**How it showed.** A replacement pod had a newer program, and exited 2 while the others trained on. By the policy in `deploy/kubernetes.yaml`, that code fails the Job.

**Cause.** Exit 2 meant both that the job cannot go on, and that one machine does not fit.

**Fix.** A `launch` that the leader has turned away exits 81, as its agent does, and the manifest ignores that code. A wrong option still exits 2. To count 81 as a failed try would only have put the end off for 20 tries.

**What is left.** A pod with another protocol exits 2, since no leader can tell it that the job goes on.

**Test.** `test_a_pod_that_is_turned_away_does_not_fail_the_others`, in `tests/launcher/test_kubernetes.py`.
