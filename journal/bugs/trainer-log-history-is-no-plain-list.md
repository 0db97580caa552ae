# `log_history` could not be dumped as YAML

**Found by** an independent test of the Trainer.

**How it showed.** `yaml.safe_dump` raised in a callback. No release had this.

**Cause.** The list was of a subclass, which marked it as scratch.

**Fix.** It is a plain list again.

**Test.** `test_the_log_is_one_plain_list_through_a_resume` in tests/trainer.

**Cost.** If a callback keeps the list, its timings differ by rank, and a resume on fewer workers exits 2 and names it.
