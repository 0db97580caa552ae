# A Trainer with Mistral's tokenizer exited 1 at step 0

**Found by** an independent test of the fix that carries added tokens, which caused it.

**How it showed.** `AttributeError: 'function' object has no attribute 'items'`.

**Cause.** Each tokenizer was asked for its added tokens. Mistral's has a method there that raises.

**Fix.** Such a tokenizer cannot get tokens, so none are carried for it.

**Test.** `tests/trainer/test_fixed_tokenizers.py`.

**Cost.** None.
