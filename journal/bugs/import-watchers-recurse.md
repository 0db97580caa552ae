# Two watchers of imports asked each other for ever

**Found by** `torch_by_hand`, in `tests/programs`.

**How it showed.** After a kill, each new worker crashed with a `RecursionError` when its step function imported `torch._dynamo`.

**Cause.** The watcher of the program's modules asks the finders after it. That of `late_imports.py` asked all the others, and so the first again.

**Fix.** It too asks only those after it. That costs nothing.

**Test.** `tests/system/test_late_imports.py`.
