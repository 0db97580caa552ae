# A machine whose new workers soon hung again held a pool to a crawl

**Found by** the outside check: `python -m tests.promises.pool --seed 2 --seconds 0 --lasting freeze_workers`.

**How it showed.** With a deadline of 15 s, the pool committed one to four steps in 120 s. There were two ways, by when each new worker froze.

**Cause.** If it ended a step first, that commit cleared its machine's missed deadlines. So the machine never counted as hung, and every step or two cost three deadlines, for good.
If it froze sooner, the machine was [left out](hung-newcomer-stalls-pool.md) only after four doubling deadlines, which is 225 s, and that twice.

**Fix.** A pool that can do without an older machine leaves it out of the step as soon as idle workers are replaced there alone. Rank 0's pass does not count, nor does a second machine in one step.
If that happens again after less than three deadlines of steps, the machine is the last spare to be used for 100 deadlines. Only one machine rests at a time, since the program may be at fault.
That command then kept every promise in two runs of two. Its two stalls took 98 s.

**Tests.** The last four in `tests/simulation/test_hung_machine_stories.py`.

**Cost.** An older machine is turned away after two steps in a row in which it was idle and three deadlines late, where it had 15. A sound machine that stalls twice is unused for 100 minutes by default.

**Not covered, by reading.** Workers that spin, two such machines at once, and a job that is no pool still pay three deadlines for each hang.

**An attempt that failed.** With the rest alone, the second way still gave one step in 120 s.
