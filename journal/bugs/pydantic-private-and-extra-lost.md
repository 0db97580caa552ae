# A pydantic model lost its private attributes and extra fields

**Found by** an independent test of carried data.

**How it showed.** An early stopper kept `_best` and `_bad`. The resume exited 0 with another model.

**Cause.** Pydantic keeps them in slots whose names begin with two underscores, which were taken for Python's own.

**Fix.** Its three slots are parts like any other.

**Cost, and what is left.** Nothing that is known.

**Test.** `tests/state/test_hidden_attributes.py`.
