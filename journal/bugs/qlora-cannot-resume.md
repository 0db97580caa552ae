# A model with 4-bit layers could not be restored

**Found by** a case taken from a public report on QLoRA.

**How it showed.** One worker trained and saved, and the resume exited 2 with "does not fit the saved one". Two workers exited 2 at step 0.

**Cause.** `Linear4bit` of bitsandbytes lists keys such as `weight.absmax`, and its own strict load rejects them.

**Fix.** In a restore, a module may leave unloaded any key that it lists itself. Those tensors have been filled in place, and are
compared with the saved ones afterwards, like all others.

**Test.** `tests/state/test_quantized.py`, with a stand-in for the layer.
