# A write to optax's `hyperparams` was taken for a lost effect

**Found by** listing what the fix of [`best-trainstate-refuses-resume`](best-trainstate-refuses-resume.md) had left.

**How it shows.** A carried count decides `state['opt'][0].hyperparams['learning_rate'] = ...`. A fork exits 2, and so does a long job's resume.

**Cause.** `_sets_a_library` took the write for a library's setting, though its object is in `state`.

So was a call by a computed name, as in `getattr(callback, name)()`.

**Fix.** A dict or a list that is reached only through containers is data. A computed name on the program's own object stands for each of its methods.

**Test.** `tests/state/test_hidden_data.py`.

**Cost.** Such a call is still refused if any of those methods leaves something unseen.
