# Generators that were spawned from a list of seeds needed `--trust`

**Found by** an independent test of the guard, on real processes. No release had it.

**How it showed.** A loop that drew from `default_rng([1, 2]).spawn(3)` exited 2 with a new home and secret.

**Cause.** The generators share that list. The guard refused to repeat any part of a generator's state, since it might hold NumPy's texts.

**Fix.** A part that holds none may repeat. It costs nothing.

**Test.** Two cases of `test_the_loops_own_numbers_need_no_seal`, in `tests/state/test_strangers_data.py`.
