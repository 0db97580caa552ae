# A signal's handler made checkpoints omit its namesakes

An independent test of carried data found it.

- How it showed: After `status.update(losses=len(losses))` in a handler, a fork lacked `losses`, with exit 0. No release has it.
- Cause: The exception went by names alone.
- Fix: `flags.py` finds each owner. A list stays afresh only if it holds nothing but the handler's constants.
- Test: `tests/state/test_exempt_data.py`.
