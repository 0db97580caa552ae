# Running a pool from its store's URL

**The problem.** A pool's machines come and go, and so do its own coordinators. The one name that stays is the shared folder's. But in a new user's trial, `stop`, `metrics` and a fork's target refused that URL. `resume` wanted it as `--checkpoint-dir` and `status` as `--dir`, and `status` said "pool 0 machines" while four ran, since it counted the agents of a history, which has none.

**The design.** The folder's lease or lock already named the coordinators that hold it. `Target` now finds them there (`storage/holders.py`), so every command that takes a `Target` gained the URL at once, for any job with a shared folder. It looks again while it waits, so `status --watch` and `metrics --listen` follow a pool to its next set.

Three things had to be ruled out:

| Danger | Guard | Cost |
| --- | --- | --- |
| A copy of the folder names the original's coordinators, and has its job's id. `stop` on a backup would stop the original | They are called only once the lease has been seen to change | Up to 2 s, once for each command. 4 s if the job is dead |
| A stranger's folder names the stranger's host, which would get a proof of the user's secret | The holder signs its addresses with the secret | A reader of the store can try guesses against that, as against a seal |
| Another job with the same secret has taken the addresses | Its id must be the folder's | One read |

**Options that lost.** None was built.

| Option | Why not |
| --- | --- |
| Write requests into the folder, for the leader to poll | It needs no route and no secret. But whoever may write there could stop the job, `status` would still lag, and it is a second way to say each request |
| Use the sign of a pool's own set | Coordinators that run apart write none |
| Sign the folder's URL too, and skip the wait | One folder has several paths on several hosts, and a dead job's silent addresses would cost a whole time-out |

Without the secret, or from a host with no route, `status` and `metrics` still read the history, as `status` did before. It then counts the last view's machines.

**Tests.** `tests/stores/test_pool_by_url.py` runs every command on SeaweedFS through a kill, a newcomer, a drain, a stop, a resume and a fork, with a pool's own coordinators and with one apart. Both the pool and the fork agree with an unbroken run.

**Times,** on SeaweedFS, with everything sharing three busy cores. No large job was timed: a command's work is one report from the leader, and for a fork the copy of two checkpoints.

| Command | Pool of 3 | Pool of 13, which kept the cores full |
| --- | --- | --- |
| `status` | 2.5, 2.0, 2.2 s | 8.6, 9.9, 11.1 s |
| `metrics` | 2.5, 1.9, 2.4 s | 9.7, 5.7, 8.5 s |
| `drain` | | 9.0 s |
| `stop`, `fork`, `diff`, `resume`, after 1,472 steps | 6.1, 4.9, 2.1, 1.8 s | |
