# Keeping one small result a step ended the job

**Found by** an independent test of the data path and the guards.

**How it showed.** Under a limit of 1,024 descriptors, the job exited 1 after about 1,000 steps.

**Cause.** Each kept result pinned a region, which is a descriptor and a mapping in the agent and in
every worker.

**Fix.** A result is a copy: see `result-changes-in-child.md`. The rule that began to copy out of
packs once a program was seen to keep results is gone.

**Test.** `test_kept_results_use_no_descriptors` in `tests/interface/test_own_memory.py`.

**Cost.** As for that bug.

**Other ways.** The first attempt held.
