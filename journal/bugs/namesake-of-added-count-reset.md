# A namesake of what is added to the first step was reset

An independent test of carried data found it.

- How it showed: `job.first_step + args.steps` made a fork drop `stats.steps`, with exit 0. No release has it.
- Cause: The exception went by the attribute's name alone.
- Fix: Its owner must be the very object.
- Test: `tests/state/test_exempt_data.py`.
