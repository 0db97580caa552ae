# The code, read against the documents of Slurm, Kubernetes, s3fs and SQLite

This is an independent reading of 17b6e1f4. No job was run for it, so each mismatch is a **lead**. Two small probes were run, and their rows say so.
Since then, [the lost node](bugs/slurm-lost-node-waits-until-limit.md), [the array](bugs/slurm-array-element-stops-its-siblings.md), [the late pod](bugs/kubernetes-late-pod-fails-finished-job.md) and [the ledger's reader](bugs/ledger-read-from-another-host.md) are mended.

## Slurm

The sources are the manual pages and guides of 22.05.8, as Debian ships them. The code is `deploy/slurm.sh`, and each use of a Slurm variable in `src/`.

| Assumption | Source | Verdict |
| --- | --- | --- |
| `--signal=B:USR1@180` warns the script alone | sbatch, `--signal` | Holds. It may come 60 s early, which does no harm |
| `scancel --signal=TERM` reaches the tasks, and not the script | scancel, `--batch` and `step_id` | Holds |
| A task that ends takes no other with it | srun, `--kill-on-bad-exit=0` and `--wait=0` | Holds |
| A requeue starts the script again, with another `--dir` | sbatch, `--requeue` and `SLURM_RESTART_COUNT` | Holds |
| `squeue -o %e` gives the limit in a form that `date` reads | squeue, `%e` and `SLURM_TIME_FORMAT` | Holds |
| `SLURM_STEP_NODELIST`, `SLURMD_NODENAME` and `SLURM_STEP_NUM_TASKS` give the hosts, this host and the copies | srun, its variables | Holds |
| "A lost node is samestep's to handle" | sbatch and srun, `--no-kill`: the job keeps its remaining nodes | **Lead: a wait of up to a day.** The script has no spares by default, and a job that cannot shrink waits without limit. Only the warning before the time limit makes the script requeue |
| `$SLURM_JOB_ID` names this job alone | The guide to job arrays: one element's id is the array's, and `scancel` and `scontrol requeue` then act on every element | **Lead.** At that element's limit, all others would be stopped and requeued, even one that its user had stopped. The guide uses `ARRAY_TASK` there, as in `36_2` |
| The warning comes before every end | sbatch, `--signal`, and the guide to preemption | Not at a preemption, unless the site sets `preempt_send_user_signal`. The grace is 0 by default, and the script does not trap SIGTERM. So take a preemption for a kill of all machines |

## Kubernetes

The sources are stored copies of the pages on Jobs and on disruption budgets, both older than 1.29, and excerpts of the `batch/v1` API's comments, the page on DNS and the project's issues.

| Assumption | Source | Verdict |
| --- | --- | --- |
| Pod N is `train-N.train`, even before it is ready | Jobs, "Completion mode". DNS, `publishNotReadyAddresses` | Holds. `transport/names.py` renews its answers, so a new pod's address is found |
| An eviction is ignored whatever its exit code, and codes 69 and 70 are tried again | `PodFailurePolicy`: the first rule that matches wins, and otherwise the failure is counted | Holds |
| The default `backoffLimit` of 6 does not apply | `JobSpec`: with `backoffLimitPerIndex`, it is 2147483647 | Holds |
| A disruption budget can cover a Job's pods | "Arbitrary Controllers and Selectors": only with an integer `minAvailable` | Holds. The manifest has no readiness probe, so the budget cannot tell whether a new pod is a spare yet |
| `spec.suspend` stops with a checkpoint | Jobs, "Suspending a Job": SIGTERM, and the grace period | Holds |
| A lost pod is replaced | `JobSpec`: a failure policy forces `podReplacementPolicy: Failed`. kubernetes/enhancements issue 6262: a pod on an unreachable node may never reach that phase | **Lead: a hang.** The spare covers the first such node, and is not replaced. At the second the job waits without limit. The manual does not say so |
| The Job completes when the job has finished | Jobs, "Completion mode": every index needs a pod that succeeded | **Lead: a finished job shows as failed.** `_just_missed` takes a host that starts over 30 s after the halt for one of the next launch, so it exits 69 after ten minutes. A replacement that comes so late would use up its 20 retries |
| A worker that runs out of memory dies alone | kubernetes/kubernetes pull requests 117793 and 126096 | Not since 1.28 under cgroup v2: the whole container is killed. That is the loss of a machine |

## s3fs

The source is the code and docstrings of 2027.1.0, the version that CI pins. The oldest version allowed, 2025.3, was not read. Nor were Amazon's documents.

| Assumption | Source | Verdict |
| --- | --- | --- |
| Listings and sizes are fresh | `_lsdir`, `_info`: both answer from the cache of listings | Holds, since `stores.py` turns that cache off |
| A listing is whole | `_iterdir` reads every page | Holds. Pages are no snapshot, but `Archive.read` lists again if it meets a gap |
| A folder with no objects is missing | `_ls` raises `FileNotFoundError` | Holds. `Archive` and `files_in` take that for empty |
| A read is not cached | `_cat_file` | Holds |
| An object appears whole | `_pipe_file`: one request below 100 MiB, and otherwise an upload that is completed or aborted | Holds |
| `mode="create"` is exclusive | `_pipe_file` sends `If-None-Match` in both cases, and says that this is known to work only on Amazon's S3 | Holds where the store obeys it, as the manual requires. A store that ignores the header [is refused](bugs/store-ignores-conditional-writes.md) |
| "It exists" means that another writer was first | `_error_wrapper` repeats a write whose answer was lost | Not always. So the claim, the lease and `pool_sets.form` read the object back |
| "Errors that may pass are retried for 15 seconds" | `retries = 5` and `read_timeout = 15`, around botocore's own retries | **Lead: a long silent wait.** `_call` looks at its clock only between calls, and sets no time-out. Probe: a read of one byte, from a local socket that never answers, had not returned when it was ended after eight minutes. In a job the deadlines still apply |

## SQLite

The sources are the documents of 3.40.1, which is also the version that the probe used. The code is `storage/ledger.py` and `system/lock.py`.

| Assumption | Source | Verdict |
| --- | --- | --- |
| A commit is on disk when it returns | wal.html: under `synchronous = FULL`, each commit syncs the log | Holds. The pragma is set on the one connection that writes |
| `journal_mode = WAL` takes effect | wal.html: it returns the old mode if it cannot | The result is not checked. No case in which it fails was found |
| A copy or a move keeps the log with the database | wal.html, and howtocorrupt.html on backups | Holds for `_set_aside` and `_copy_whole`. SQLite vouches for no copy made during writes. `_copy_whole` tries again if the log began anew, and every row has a checksum |
| Opening the file directly drops no lock | howtocorrupt.html: any `close` drops that process's locks | Holds in a coordinator, which copies the file only before it has the ledger open. `sync_name` opens only folders |
| `immutable=1` is safe while the log is empty | uri.html: if the file changes, results may be wrong | Not if a coordinator starts during the read. Checksums and `_verdict` should turn that into "a read failed", which blames the disk, and changes nothing |
| A ledger can be read "even while its coordinator runs" | wal.html: all processes must be on one host | **Lead: damage to a ledger.** The manual asks for a local `--dir`, but nothing refuses a network folder that has locks, or a reader on another host. Probe: despite `mode=ro`, `read_log` maps the live `-shm` file shared and writable. It changed no byte of an idle one. No file server was tried |
| The bug in resetting the log, mended in 3.51.3, does not apply | A third party's report of that release: it needs two connections that write or checkpoint at once | Holds. There is one writer, under the folder's lock |
