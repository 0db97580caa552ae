# Reading a part in the pass seeded the generators again

**Found by.** An independent test of the Python interface.

**How it showed.** Rank 0 printed `step.parts[0].ids` in the pass, before all ranks drew noise. Two
workers exited 4, and one ended with another model.

**Cause.** Taking a part seeded the generators, also after its step was committed.

**Fix.** A step's streams are closed when its body ends.

**Test.** `test_a_part_that_is_read_in_the_pass_changes_no_draw`, in
`tests/interface/test_draws.py`.

**Cost.** None.
