# A gzip log was closed before `logging` had flushed

**Found by** an independent test of the fixes to carried data. No release had it.

**How it showed, and the cause.** A `MemoryHandler`'s lines were lost, since [the worker closed their file](stop-corrupts-open-gzip.md) before older exit handlers ran.

**Fix.** That handler is registered before the program's libraries are loaded, and shuts `logging` down first.

**Test.** `tests/state/test_hidden_data.py`.
