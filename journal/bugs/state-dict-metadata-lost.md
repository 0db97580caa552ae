# A kept `state_dict()` lost its layers' versions in a restore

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

**What that left.** The snapshot of step 0 has none, since a replay with no checkpoint compares its digest with the one that an earlier release
recorded. Older checkpoints never had them. Claiming the newest version for each layer was only reasoned about: layers test for exact versions too.

## The rest

Step 0 has the versions too. The ledger shows which release built a job's first state, and for an earlier one a worker writes step 0 in that
release's form, so the digest still matches. For an older file, which never had them, `load_state` names the keys and says how to supply them.
The tests are `test_the_model_of_step_0_has_its_layers_versions` and `test_a_run_whose_first_snapshot_has_other_bytes_now_resumes`.
