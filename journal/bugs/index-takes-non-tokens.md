# Tokens of the wrong width passed behind a skipped header

An independent test of records found it.

**Cause.** Any `--header-bytes` turned off the check of width.

**Fix.** Only 0 does. `tests/data/test_not_tokens.py` shows it.

**Cost.** A wrong refusal behind a header needs the tokens saved as `.npy`. Trailers and columns
with unknown names still pass.
