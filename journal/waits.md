# The waits of the launcher, the leader and the agent

**The rule.** Each wait has a reason that is worked out anew, a clock that only progress resets, and a next party to try.

This list comes from reading the leader's phases, the loops of `launcher/` and `agent/`, and the manual. It was not made by running each wait, and it leaves out the transfers between agents, which the leader's deadlines cover.
The leader works out its reasons at every tick, and a new leader begins its clocks anew. A *time-out* is `--machine-timeout`.

## The leader

| It waits for | Clock | Then |
| --- | --- | --- |
| An answer to a roll call | A time-out of silence, or [two more of unheard replies](bugs/deaf-machine-holds-a-job.md) | The machine is lost |
| Enough machines | None, by design | A stop ends it |
| A machine for a rank's own data | In a pool, [100 s to an hour by default](bugs/pool-waits-for-a-keeper.md). Otherwise none | Exit 2 |
| A machine with a checkpoint | A time-out since the last new caller | An older checkpoint, or step 0 |
| A machine that cannot list its checkpoints, while none is known | Ten time-outs | [It is left out](bugs/silent-disk-holds-a-recovery.md), if it can be spared |
| A spare to check a suspect | The same | A halt |
| A leaver's pass | Three deadlines | The pass is named as lost |
| A pass before a swap | About a step | The swap is put off |
| A link that fails | Two attempts | Other machines, or the link that failed longest ago |
| Checkpoints behind such a link | Ten time-outs | It tries without them |
| Workers that have yet to call `join` | Two deadlines, or 30 at a run's start | A spare, or a smaller job |
| A late rank | A deadline, which doubles | A retry, a new worker, and then [another machine](bugs/hung-newcomer-stalls-pool.md). A pool [takes that sooner](bugs/relapsing-machine-slows-a-pool.md) |
| Ranks that are all silent | 30 deadlines with no work, or 300 | New workers, with twice the time, and [after the third exit 1](bugs/ranks-that-all-hang-never-halt.md) |
| Ranks that all wait | Two time-outs, which double | A retry, or exit 3 |
| `job.unhurried()`, and the code after the loop | None, by design, unless the rank is paused | |
| An evaluation's task | Until it is overdue | Another worker |
| A checkpoint's read | One deadline, or two with no byte | Another copy, or an older checkpoint |
| A checkpoint's first writer | Two deadlines with no byte, which double | [The next three machines](bugs/checkpoint-waits-for-three-hung-writers.md) |
| A checkpoint's further writers | A deadline past the first, or ten if that failed | It counts without them, or is tried again |
| A follower's passes, before a periodic checkpoint | A deadline | It is recalled |
| A pool's save for a notice | A deadline | It is dropped, if the pool can go on |
| A leaver's share and copies | Its notice | It goes |
| A leaver that is a view's source | Its notice, and then a time-out with no byte | [It goes](bugs/source-outstays-its-notice.md), and the view ends |
| The shared history | 30 s, which double | In a pool, [another leader](bugs/leaders-bad-mount-keeps-pool-from-ending.md) |
| The store, for a pool's essential checkpoint | None, by design | It is tried again, until a stop |

## The launcher

| It waits for | Clock | Then |
| --- | --- | --- |
| A folder's lock, its name or a port | A fixed time | Exit 2 |
| A leader | Ten minutes. After SIGTERM, a deadline or three time-outs | Exit 69 |
| The other hosts of a new job with no shared folder | None, by design | |
| The comparison of its ledgers | A fixed time | It goes on |
| A pool's set of coordinators | Three time-outs with no new sign, which double | It forms the next set |
| The shared folder, to find a set | None, by design | [It says so](bugs/hung-folder-holds-a-newcomer-in-silence.md) after a time-out |
| The shared folder, to hand in a halt | Ten minutes | The next launch on its `--dir` |
| A child's exit | A fixed time since its last notice of progress | SIGKILL |

## The agent and its workers

| It waits for | Clock | Then |
| --- | --- | --- |
| A leader | Ten minutes | Exit 69 |
| A worker's exit | [By what it is doing](../docs/failures.md#programs-that-are-ending) | SIGKILL |
| The run's token, before a write | Ten minutes, or none in a pool. [It holds no thread](bugs/write-without-a-token-holds-the-disk.md) | Exit 69 |
| Its disk, at the end | Two deadlines with no byte | It exits without it |
| The reader of its output | A deadline with no byte | It goes on |
| A corpus or a manifest | 15 s. In a pool none, by design | A crash. A pool turns away a machine that alone cannot read |
| `prepare` | A proven deadlock, or [ten minutes of sleep](bugs/prepare-hangs-on-other-pools.md) | A new worker, and then a halt |
