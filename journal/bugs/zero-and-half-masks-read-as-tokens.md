# Masks of zeros alone, or of float16, were read as tokens

An independent test of records found it.

**Cause.** `is_mask` needed a one, and did not know that of float16.

**Fix.** Both are masks. `tests/data/test_not_tokens.py` shows it.

**Cost.** A sound shard of zeros needs `--header-bytes`. Megatron has no such option, so its files
of zeros still pass.
