# A resume lost `self.state` of an object in the state

An independent test of carried data found it.

- Cause: The keys of nested dicts of its `state_dict` counted as its own.
- Fix: Only its own keys count. See [the design](../whole-restore.md) for its costs.
- Test: `tests/state/test_whole_restore.py`.
