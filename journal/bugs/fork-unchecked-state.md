# `fork` and `replay` accepted a state that the parent never had

**Found by.** An independent test of the operator's tools.

**How it showed.** With a large state and an edit of the last update, both exited 0. The fork began
with 396.8 for 286.2.

**Cause.** The scratch job's history ended one commit after the step, and that commit seldom has a
state.

**Fix.** Its history now reaches to the next recorded state, and its `--until` replays up to there.
With none, `fork` takes only the parent's own program, under any file name, and `replay` says that
the state is unchecked. See `../rebuilt-states.md`.

**Test.** `test_fork_and_replay_compare_the_next_state_that_the_ledger_has`, in
`tests/postmortem/test_rebuilt_states.py`.

**Cost.** Up to about 64 more steps. To fork a killed job near its end, one needs the program as it
was.

**Since then,** `fork` [refuses any step whose state is not recorded](fork-after-the-last-state-is-unchecked.md), and `tests/postmortem/test_rebuilt_states.py` tests that instead.
The independent check of this bug first made a plain fork at such a step, so it can no longer set itself up. `test_a_fork_compares_the_state_that_it_rebuilds` and `test_replay_compares_the_next_state_that_the_ledger_has` make its two demands.
