# Leads on audits and lasting faults

| Lead | Verdict |
| --- | --- |
| One wrong slot in a replay exits 4 with no suspect, and blames the program | [Mended](bugs/suspect-halts-a-later-replay.md) on three machines or more |
| In a repeat, a second thread's `step.result` may leave the main thread waiting | Not tried |

## The gaps on faulty hardware

These are arguments, and not runs.

| Gap | Why it stays |
| --- | --- |
| No audits, or an error in a slot that was not sampled | Any bits may be a slot's right result. Only computing it again tells |
| A faulty machine is lost before the next comparison | What the others hold is what a sound run could have given. Only a replay at every loss tells |
| A suspect's metrics and evaluations | They too would have to be computed again, and callbacks have had them |
| A flip in a large state reaches a commit | A digest of the whole state at every step would close this. That is possible, and was not done for its cost |
| A passing fault of several bits halts a pool | A program that makes that change once sends the same messages. Going on would undo its change with exit 0 |

## A fault that stays

The simulator's `lasting` leaves one fault on one machine, and requires new steps and checkpoints. It has no shared history, which the outside check's `--lasting` requires too.

- It found [`failed-restart-fails-a-pool`](bugs/failed-restart-fails-a-pool.md).
- A simulated machine that sends for ever and hears nothing held up a roll call for 300 s, in one seed of four. That is [mended](bugs/deaf-machine-holds-a-job.md). On real processes, `--seed 1 --seconds 0 --lasting deafen` kept every promise.
- `--seed 2 --seconds 0 --lasting freeze_workers` **failed**: one step was committed in 120 s, with a deadline of 15 s on a busy host. It was not traced. `pause`, `cut` and `keep_killing` were not run.
