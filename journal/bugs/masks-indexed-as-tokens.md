# A mask was indexed as tokens

**Found by** reading how OLMo prepares its fine-tuning data.

**How it showed.** A folder with `input_ids.npy` and `label_mask.npy` gave 600 records for 400, with exit 0. Tokens of 16 bits that were read as 32 passed too.

**Cause.** Every file with a token file's ending was taken for tokens, and only tokens that were wider than `--dtype` were looked for.

**Fix.** Both are refused by name. `../token-types.md` has the design and its error rates.

**Test.** `tests/data/test_not_tokens.py`, of which 24 cases failed before the fix.
