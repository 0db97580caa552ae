# A bound of the steps that are left ended a restored job early

An independent test of carried data found it.

- How it showed: A fork of `for _ in trange(40 - job.first_step)` finished after 27 steps, with exit 0. No release has it.
- Cause: A bound counted as edited unless the first step went straight into `range` or `islice`.
- Fix: The first step is followed through results, other files and any `for`. In a program that reads it, no shorter bound counts as an edit. So such a program may be refused if you change that bound.
- Test: `tests/state/test_exempt_data.py`.
