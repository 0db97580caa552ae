# A kept `state_dict()` lost its layers' versions in a restore (fixed in part)

**Found by** an independent test of PyTorch programs.

**How it showed.** A quantization-aware job kept `state["best"]`, was resumed, and loaded it. torch's observers took the dict for
an old one, and reset `eps` from 2**-12 to 1.2e-7. The job ended in another model, with exit 0.

**Cause.** A snapshot held an `OrderedDict`'s items, and dropped its attributes, of which `_metadata` is one.

**Fix.** `state/attributes.py` records the attributes that differ from those at `join`, in objects too. One that is no plain
value is refused by name.

**Test.** `KeptStateDictsHaveTheirVersions`, in `tests/state/test_layouts.py`.

**Cost.** Some bytes for each layer of each kept dict.

**What is left.** `load_state` gives dicts without them. Recording a module's own would change the first snapshot of every torch job,
which a replay with no checkpoint compares with the ledger. It has an expected failure in `tests/open/test_silent_results.py`.
