# 32-bit tokens with a separator of -1 were taken as 16-bit

An independent test of records found it.

**Cause.** One upper half above 4 turned the check off.

**Fix.** Upper halves may be -1 to 7. `tests/data/test_not_tokens.py` shows it.

**Cost.** None known. Ids of 524,288 and more still hide the width.
