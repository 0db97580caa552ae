# A sparse matrix, a `threading.local` and a painted image began afresh at a resume

**Found by** an independent test of carried data.

**How it showed.** `matrix[i, j] += 1`, `local.n += 1`, `variable.set(x)` and `image.putpixel(...)` were neither saved nor named.

**Cause.** A library's object was searched only if the code named a method of it, and if its attributes were all that it held.

**Fix.** `threading.local` and `ContextVar` have parts. An object counts if the loop's code assigns to an item of it, or uses an operator in place. So do the pixels of an image that this code paints or draws on.

**Test.** `tests/state/test_hidden_data.py`.

**Cost, and what is left.** Such data now has keepers. A matrix or an image that is changed only under another name, as a function's parameter, is still [unseen](unseen-data-lost-at-resume.md).
