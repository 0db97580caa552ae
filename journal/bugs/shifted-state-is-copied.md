# A new worker could get a state that the step function had shifted

**Found by** reading the fix of `stop-saves-state-in-mid-step`, and then reproduced.

**How it showed.** A step function added 0.25 to the weights, waited in `step.result`, and took it off again. That breaks the second rule. One kill made the job exit 4.

**Cause.** A worker serves a request for its state wherever it waits.

**Fix.** Under `job.steps`, a worker digests its state at the 1st, 2nd, 4th and so on of the waits of its first step. If that differs, it copies the state before each later step, and gives out that copy (`worker/shifts.py`).

**Test.** `test_a_new_worker_gets_no_shifted_state`.

**Cost.** Those digests, and in such a program a copy at each step. Neither was timed.

**Left.** A shift that begins later, or a copy made in the donor's first step, still ends as before. No fix for that has been tried. It has an expected failure in `tests/open/test_later_shifts.py`.
