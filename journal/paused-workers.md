# A worker that a signal has stopped gets a machine's time-out

**The problem.** With steps of 1.2 s and default time-outs, one hung worker cost a pool of four 185 s: a deadline of 60 s, and then the doubled one. A paused *machine* costs 10 s.
The deadlines are long since a late worker may only be slow. One that a signal has stopped is not.

**Choice.** Its agent reports a worker that it has found stopped at every tick for a machine time-out, and whose processes have done no work lately. The leader has it replaced at once if another rank waits, and a trusted worker is left.

| Option | Why not |
| --- | --- |
| The agent replaces it by itself | It cannot see that all of the job's workers were stopped on purpose, and that would cost a replay |
| Ask the kernel once, at the time-out | `cpulimit` stops and continues a slow worker many times a second |
| Any worker that takes no processor time | It may be waiting for a disk, a store or a GPU. That is not built, so such a hang still costs three deadlines without `balance` |

`test_a_worker_that_a_signal_has_stopped_gets_a_time_out_and_no_deadline` has a deadline of 600 s, and ends.
