# One pod that is turned away makes Kubernetes end the whole job

**Open.**

**Found by** an independent test of the operator's tools, with the manifest's command as four processes. No cluster was run.

**How it shows.** A replacement pod has a newer program, and exits 2 while the others train on. By the policy in `deploy/kubernetes.yaml`, that code fails the Job.

**Cause.** Exit 2 means both that the job cannot go on, and that one machine does not fit.

**No fix was tried,** for lack of time. By reading, a code that is retried only puts the failure off for 20 tries, and one that is ignored could retry a wrong option for ever.

**Test.** The expected failure in `tests/open/test_odd_pods.py`.
