# `export` wrote a complex128 or big-endian array as flat bytes, and exited 0

**Found by** an independent test of the operator's tools.

**Cause.** A checkpoint stores such an array as bytes, with its type and shape in the tree. `export` dropped the tree.
It also kept the suffix, as in `0.weight#52`, by which a checkpoint tells apart a name that two keys spell.

**Fix.** `export` views each array through the tree. It converts a big-endian one, and refuses by name a type that the
format lacks. Under `--key`, a name loses a suffix that only another key had caused.

**Test.** `test_types_that_the_format_lacks_and_names_that_two_keys_spell` in `tests/postmortem/test_whole_exports.py`.

**Cost.** A state with such a type, which includes arrays of strings, can be exported only by its other keys.
