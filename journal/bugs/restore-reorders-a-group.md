# A restore changed the order of a group's keys, and a shrink was refused (fixed)

**How it showed.** `tests/promises/test_training.py` exited 2: "a job of size 3 would lose what rank 7 has in `groups`". The program keeps the list of groups that it
gave its optimizer, and later calls `optimizer.load_state_dict`, which makes them carried data.

**Cause.** A restore fills the program's groups in place from a `state_dict`, which lists `params` last. So a restored rank had its keys in another order than the rest.
Ranks that were added then got no `groups`, since the others differed, and ended with values of their own.

**Fix.** `params` keeps its place in a group.

**Test.** "the order of a group's keys" in `tests/state/test_restored_data.py`, seen to fail.

**A group that a pass adds.** In a real stop and resume, groups from before `join` kept their order, and the digest was the unbroken run's.
A group that a pass had added as `{"lr": ..., "params": ...}` came back with `params` first. So a restored rank differed from the others in a way that no digest shows.
A snapshot now records the places, for an optimizer with such a group alone. Ranks do not compare that record, since a `load_state_dict` on one rank moves the key, and is harmless.
The test is `tests/state/test_added_groups.py`, seen to fail.
