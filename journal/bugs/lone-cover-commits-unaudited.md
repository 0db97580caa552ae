# With `balance`, `--audit 1` committed a step that no audit had seen

**How it showed.** One of two machines was late by 2 s at step 8. The other covered for it, and had nobody to audit it. The step was committed with 0 of 6 slots audited, and no message.

**Fix.** Under `--audit 1`, at least two machines compute each step, as with `--min-machines 2`. So a job of two waits for a late one. A sampled audit promises no single step, and keeps its cover.

**What is left.** A job that shrinks to one machine goes on with no audits, and says so. `--min-machines 2` prevents that.

**Tests.** `test_no_machine_covers_alone_if_every_slot_is_to_be_audited` in `tests/audits/test_audited_jobs.py`. The simulator's referee no longer excuses such a step.
