# A write through a library's object was lost

**Found by** an independent test of carried data.

**How it showed.** `cfg.optim.lr *= 0.5` on an OmegaConf was undone by a resume, with exit 0. So were `sampler.weights[i] = x` and `subset.indices.append(i)`.

**Cause.** A library's object was searched only if the code named a method of it.

**Fix.** `parts/held.py` also takes a container or a mapping to which the source writes through such an object.

**Cost, and what is left.** A write through another name, or in a file that is not running, is not seen. The test's other finds were not tried again: SciPy's sparse matrices, `threading.local` and `putpixel`.

**Test.** `tests/state/test_hidden_attributes.py`.
