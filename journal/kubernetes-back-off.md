# Stops on Kubernetes, and the Job's back-off

## The problem

Evicting one pod sends it SIGTERM, the job stops with a checkpoint, and every pod exited 75. The
manifest has an `Ignore` rule for that code, and we took it that an ignored pod costs nothing.

It is only kept out of `backoffLimit`. It still counts toward the wait before a new pod is made,
which starts at 10 s and doubles with each failed pod up to a cap of several minutes. Kubernetes
changed to this on purpose (kubernetes/kubernetes pull request 119434), and its issue 130881 reports
40 s after a drain of three pods. The count is reset only by a pod that succeeds. So the first
eviction among eight pods reached the cap, and every later fault waited that long too.

## Options

| Option | Verdict |
| --- | --- |
| Exit 0 after a stop | The index counts as complete, and is never run again |
| `restartPolicy: OnFailure` | A pod failure policy needs `Never`, so a usage error would be retried too |
| `backoffLimitPerIndex` alone | The wait is counted for each index, but each stop still doubles all eight |
| Start `launch` again inside the pod, unless that pod was sent SIGTERM | One failed pod for each eviction, and the others keep their local disks. But the Job's one count still grows |
| Both of the last two | Chosen. An index waits 10 s at its first eviction, and 20 s at its second |

`maxFailedIndexes: 0` keeps the old meaning of the limit: one index that keeps failing ends the Job.

`tests/launcher/test_kubernetes.py` runs the manifest's own command on three loopback addresses. The
waits were read in Kubernetes' documents and its Job controller, and not measured on a cluster.
