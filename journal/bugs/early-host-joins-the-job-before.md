# A host that launches the next job while the last one runs can join that one (open)

**Found by** the tests for `next-job-meets-the-last-ones-coordinators`.

**How it shows.** A host leaves job A early, as after a resize, and launches B with the same hosts, port and secret, in an empty folder. It becomes a spare of A, and exits 0 when A finishes.
If A needs it meanwhile, only the usual checks of a newcomer keep it from training there. Arguments are not among them.

| B differs from A in | Its launch |
| --- | --- |
| The job that its `--dir` holds | Exits 2 |
| The script's name, while A is taking steps | Exits 2, and starts no agent |
| Both its arguments and its `--checkpoint-dir` | Likewise |
| Only one of those two, or only its environment | Is a spare of A |

By reading, if that host still has a seat in A, its coordinator copies A's ledger into B's folder, even if the launch is then refused. So does any of B's that meets a coordinator which was cut off from A's end.
Delete that folder.

**Why it is open.** An empty host with the job's addresses is how spares and replacements come. Refusing all other arguments would stop jobs that give each host its own, such as a log's path.
A full fix needs a name for the job that the user states.

**Test.** The last case of `test_a_host_that_comes_while_the_last_job_runs_is_refused` is expected to fail.
