# Tokens that a callback gave a tokenizer were lost at a resume

**Found by** reading which of a tokenizer's attributes are mirrored.

**How it showed.** It was only read: a resumed process has the tokenizer that its script builds.

**Cause.** Added tokens lie in the tokenizer's native part, and special ones in private attributes.

**Fix.** Once they differ from the first ones, `Vocabulary` carries them as text, and a new process adds them in the order of their ids.

**Test.** The way `vocabulary` of `test_a_job_that_resumes_on_fewer_workers_ends_as_the_stock_trainer_does`. It failed before, in one run with `annotates`.

**Cost.** Each pass lists the added tokens. For 6,000 of them that took 5 ms, in one run on a busy host.
