# The manifest and SIGTERM's 30 seconds did not fit Kubernetes

**Found by** a design review, from reading. Nothing here has run on a cluster or a cloud.

| Mismatch | Fix |
| --- | --- |
| SIGTERM was taken to leave 30 s. The manifest grants 180, so a long step was dropped needlessly. GKE's preemption grants 15 | `--notice`, which both manifests set |
| Pods could share a node, and so could all three coordinators | A required anti-affinity. A spreading rule would only even out the counts, and could still put pods 0 to 2 together |
| With no memory limit, each pod planned with its whole node's memory | The limit equals the request |
| EC2 sends no signal for its two minutes | `deploy/ec2-notice.sh` |
| A pool had no manifest | `deploy/kubernetes-pool.yaml` |

**The pool's kind.** A Deployment would start pods for ever after the finish. A Job with no indexes stops replacing pods once one has exited 0, as a drained one does, and all its pods share one back-off. So it is an indexed Job. A failure costs only an index, since one odd pod must not end a pool.

**Tests.** `tests/launcher/test_deployed_pool.py`. Its test of a short notice fails with 30 seconds.
