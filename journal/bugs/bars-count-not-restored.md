# A bar's count began again at 0

An independent test of carried data found it.

- How it showed: A loop that went by `bar.n` evaluated at other steps after a fork, with exit 0.
- Cause: Every bar counted as a sink.
- Fix: The count of a bar that the running code advances and reads is carried data, and so has a keeper. A bar that is first made in a pass, or wraps an iterable, is not covered by this.
- [A bar beside `job.first_step`](bars-count-beside-first-step.md) has its own rule.
- Test: `tests/state/test_exempt_data.py`.
