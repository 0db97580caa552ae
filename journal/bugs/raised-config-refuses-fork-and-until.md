# A changed settings file refuses a fork at most earlier steps (open)

**Found by** an independent test of [the fix for edited programs](edited-program-rebuilds-wrong-state.md). 0.5.0 allowed it.

**How it shows.** A job with a state of over 1 MiB had `steps` raised in its `config.json`. `fork --at 30` and `--until 30` then exit 2. So does `launch --until` after a change of arguments.

**Cause.** The ledger lacks that step's state, so only the program of that time can vouch for it. The job keeps that program's code, but not the files that it read. And only `samestep run` runs it for `--until`.

**What was done.** The refusal stays, since a changed setting can give a wrong state just as changed code can. Its advice went in a circle. `fork` now names the file, and the nearest steps whose state the ledger has, which need no such proof.
Keeping the input files with each edition would mend it. That was not tried.

**Test.** `tests/open/test_edited_inputs.py`, as an expected failure. It also checks the advice.
