# Three waits had no limit

**Found by** reading the manual against the promise that a job rides out any pause.

**How it showed.** With `--deadline 0.2`, each of these jobs was still waiting after 100 deadlines:

- A rank gets SIGSTOP inside `job.unhurried()`.
- A rank gets SIGSTOP in the code after the loop.
- A worker dies and its successors hang before `join`. Under `balance` the steps go on, and the job never finishes. With or without it, a stop never ends.

**Cause.** No deadline applies in the first two places, by promise, and nothing told a paused worker from one that works.
In the third, a stop and the loop's end waited for every rank, and the wedged one was replaced by another that wedged.

**Fix.** An agent replaces a worker that the kernel has listed as stopped for three deadlines, and a pass that this ends runs again.
A debugger's stop has another letter in `/proc`, and is left alone. The agent's clock stands still while it is paused too, so suspending a whole job replaces nothing.

The leader counts the deadlines that each machine misses before `join` (`protocol/leader/membership/unstarted.py`). After one, a stop goes on without
that machine, as it does without a silent one. After two, a job with `balance` gives its place to a spare or shrinks, until the next commit.

**An option that lost.** Finishing with the rank still a follower would exit 0 though its code after the loop never ran, which for rank 0
is the export. A smaller world has a rank 0, and runs that code on every rank.

**Tests.** `tests/faults/test_waits.py`, and `tests/simulation/test_wait_stories.py`.

**Cost.** Under `balance`, a worker that takes over three deadlines and 20 s to start can change the world size at the job's end, which changes no bit.
If the wedged machine alone has the state, a stop waits for five doubling deadlines and then saves no checkpoint. A rank that hangs
in `job.unhurried()` or after the loop without being paused still has any time, as promised.
