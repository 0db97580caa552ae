# A stranger's checkpoint set a text that the script ran

**Found by** an independent test of security.

**How it showed.** With no `--trust`, one planted change set `args.sync`, and the script passed it to `os.system`.

**Cause.** The filter passed a change if any step of its path was a word that the loop writes, and the checkpoint chooses the path. It also built each value before it judged it. Reading showed two more ways past it: `(keys)` on a cell, and `os.environ` by name.

**Fix.** The filter is replaced. `only_numbers.py` lists the nodes that are allowed, and builds nothing. `unsealed.py` judges a place by the path and kind that this process has for it, against pairs of an owner and a key that `loop_places.py` reads from the source. No text value is restored without a seal.

**Test.** `tests/state/test_strangers_data.py`.

**Cost.** A job that carries texts or objects needs its secret, its home or `--trust`. Two owners with the same last name still count as one, but only for numbers.
