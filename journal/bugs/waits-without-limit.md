# Three waits have no limit (open)

**Found by** reading the manual against the promise that a job rides out any pause.

**How it shows.** With `--deadline 0.2`, each of these jobs was still waiting after 100 deadlines:

- A rank gets SIGSTOP inside `job.unhurried()`.
- A rank gets SIGSTOP in the code after the loop.
- Under `balance`, a worker dies and its successors hang before `join`. The steps go on, and the job never finishes. By the same rule a stop waits too.

**Cause.** No deadline applies in the first two places, by promise, and nothing tells a paused worker from one that works.
In the third, a stop and the loop's end wait for every rank, and the wedged one is replaced by another that wedges.

**Not fixed.** No fix has been tried. The agent could treat a worker that the kernel lists as stopped like a dead one, which would also
end a debugger's session. A stop could leave out a machine that is held back, as a checkpoint does since `stuck-newcomer-blocks-resize`.

**Tests.** Expected failures in `tests/open/test_waits.py`, and for the stop in `tests/open/test_stalls.py`.
