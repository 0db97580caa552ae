# `diff` named no key when one state had more

**How it showed.** Two jobs' states differed at step 0, since one had three more keys. `diff` said only that they differ.

**Cause.** A ledger has two bytes for each part of the state, and no names.

**Fix.** It reads the headers of the last checkpoint, up to that step, that both jobs keep. That of step 0 is always kept. Names in the ledger would have served no stored run.

**Test.** `tests/postmortem/test_lone_keys.py`.
