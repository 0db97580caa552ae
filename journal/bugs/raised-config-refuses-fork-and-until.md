# A changed settings file refused a fork at most earlier steps

**Found by** an independent test of [the fix for edited programs](edited-program-rebuilds-wrong-state.md). 0.5.0 allowed it.

**How it showed.** A job with a state of over 1 MiB had `steps` raised in its `config.json`. `fork --at 30` and `--until 30` then exited 2.

**Cause.** The ledger lacks that step's state, so only the program of that time can vouch for it. The job kept that program's code, but not the files that it read.

**Fix.** An agent keeps each input of up to 64 KiB in the user's home. The rerun that vouches gets those from Python's `open`. They are not kept with the code, since settings can hold credentials and a shared folder has other readers.

**Test.** `tests/postmortem/test_edited_inputs.py`, and the reproduction.

**Cost.** One small file in the home for each version of each input, which nothing deletes. The refusal stays, and names the nearest steps that work, for steps that 0.5.0 ran, in another home, and for a file that is larger, hidden, named like a credential or read by native code.
[`launch` makes no such rerun](launch-refuses-until-before-an-edit.md).
