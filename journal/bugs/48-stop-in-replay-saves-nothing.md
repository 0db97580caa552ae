# A stop in a replay saved nothing

**Found by.** An independent test of the bugs that the journal and the manual had listed.

**How it showed.** SIGTERM at step 200 of a replay exited 75, and the resume began at step 0 again.

**Cause.** The ledger had no state to check that step by, so the job halted at once. Replays made no
checkpoints by time either.

**Fix.** The step is saved at once, and counts when the replay has gone on to a recorded state. A
replay that lasts longer than `--checkpoint-every` saves in the same way. See
`../rebuilt-states.md`.

**Test.** `test_a_stop_in_a_replay_saves_a_state_from_which_the_job_resumes` and the two after it,
in `tests/simulation/test_checkpoint_stories.py`. They replace a story which asserted that such a
stop saves nothing.

**Cost.** A stop in a replay takes up to about 64 more steps.
