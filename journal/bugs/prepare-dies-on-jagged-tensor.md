# A jagged tensor from `prepare` ends the job with "a process has died", and no cause

**Open.** An independent test of the clients found it in 0.5.0. No fix has been tried.

Class: lesser. Takes: plain use.

Promise: 12, and docs/interface.md: `prepare` may return CPU tensors, and an exception is raised in its step.

Trigger: `prepare` returns `torch.nested.nested_tensor(rows, layout=torch.jagged)`.

Expected: the tensor, or a refusal by name. Came: "a process that runs `prepare` has died".

Cause (read, not traced): in `worker/prepare/value_file.py`, `written` calls `json.dumps` and `safetensors_file.write` outside its `try`, and `_serve`'s `finally: os._exit(0)` swallows what they raise. Probably the jagged size, a SymInt, is no JSON.

Repeats: 3 of 3. Control: the same rows as a list exit 0.

Its script is in [`checks.patch`](../unfinished/checks.patch). It has no expected failure in `tests/` yet.
