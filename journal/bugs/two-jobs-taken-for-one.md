# Hosts of two launches that differ only in `--dir` and the environment train together (open)

**Found by** a reading of the journal's open ends, which a case then showed.

**How it shows.** One host has `SCALE=1` and the other `SCALE=2`, with the same hosts, port, secret, script and arguments. Both exit 0, with a model that neither job gives.

**Why it is open.** No fix was built. These were weighed on paper, and each refuses a correct job.

| Rule | The correct job that it refuses |
| --- | --- |
| Compare `--dir` | The manual's, with a folder for each host |
| Compare the environment, or the variables that the program reads | One that reads its host's scratch path or device there |
| Have another host compute a first slot too | One whose ranks have data of their own. That is why [audits](../audit.md) are off for such jobs |

The same two commands are also one correct job that weights its hosts differently. Only the user knows which is meant, and `--job-name` or a `--checkpoint-dir` for each says so.
