# A fork had a shard's number beside another shard

An independent test of carried data found it.

- Cause: An object that could not be saved was excused beside a saved number.
- Fix: It is named as unsaved, and a bar is made again. See [the design](../whole-restore.md) for its costs.
- Test: `tests/state/test_whole_restore.py`.
