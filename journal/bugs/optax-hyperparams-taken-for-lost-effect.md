# A write to optax's `hyperparams` is taken for a lost effect

Open. **Found by** listing what the fix of [`best-trainstate-refuses-resume`](best-trainstate-refuses-resume.md) had left.

**How it shows.** A carried count decides `state['opt'][0].hyperparams['learning_rate'] = ...`. A fork exits 2, and so does a long job's resume.

**Cause.** `_sets_a_library` takes the write for a library's setting, though its object is in `state`.

**Why it is open.** No fix was tried.

**Test.** An expected failure in `tests/open/test_misjudged_data.py`. It passes if each pass makes the write.
