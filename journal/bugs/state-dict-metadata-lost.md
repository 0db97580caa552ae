# A kept `state_dict()` lost its layers' versions in a restore (fixed in part)

**Found by** an independent test of PyTorch programs.

**How it showed.** A quantization-aware job kept `state["best"]`, was resumed, and loaded it. torch's observers took the dict for
an old one, and reset `eps` from 2**-12 to 1.2e-7. The job ended in another model, with exit 0.

**Cause.** A snapshot held an `OrderedDict`'s items, and dropped its attributes, of which `_metadata` is one.

**Fix.** `state/attributes.py` records the attributes that differ from those at `join`, in objects too. One that is no plain
value is refused by name.

**Test.** `KeptStateDictsHaveTheirVersions`, in `tests/state/test_layouts.py`.

**Cost.** Some bytes for each layer of each kept dict.

## In `load_state`

It gave dicts without them too. Now a snapshot's header has the versions of each dict in which any is not 1 (`state/versions.py`), and only
`load_state` reads them. A model whose layers are all of version 1 keeps its bytes. `test_only_snapshots_after_the_first_have_the_layers_versions`
shows it. It costs about 60 bytes for each layer.

**What is left.** The snapshot of step 0 has none, since a replay with no checkpoint compares its digest with the one that an earlier release
recorded. Older checkpoints never had them. Claiming the newest version for each layer was only reasoned about: layers test for exact versions too.
It has an expected failure in `tests/open/test_silent_results.py`.
