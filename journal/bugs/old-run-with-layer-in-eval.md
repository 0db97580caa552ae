# A 0.2.0 run with a layer in eval mode could not resume, and its fork trained another model

**Found by.** An independent test of suspected bugs in the operator's tools.

**How it showed.** The loop had put a BatchNorm layer in eval mode. The resume exited 4 and blamed the
program. A fork trained the layer in train mode again, and exited 0 with another digest.

**Cause.** That release saved no modes, and its snapshots were read as if none had changed.

**Fix.** Such a checkpoint of a torch job counts as lacking them (`protocol/old_runs.py`). A resume
or a rerun replays from step 0, within the bounds that hold after a halt for other bits: 1,000 steps
or ten minutes. A longer job replays from its checkpoint as before, and a mismatch now names
`--recover origin`. `fork` never copies such a file, but rebuilds the state by a rerun.

Always beginning from step 0 would strand a job that 0.2.0 itself had resumed without its modes,
since the ledger then holds those steps. So after a mismatch the next resume uses the checkpoint.

**Test.** `test_a_run_whose_snapshots_lack_a_layers_mode_forks_and_resumes_to_its_model` in
`tests/postmortem/test_released_runs.py`, on a run that 6cfad21 wrote.

**Cost.** The first resume of a young torch job of 0.2.0 replays all its steps, and a fork needs the
program. In a longer job a lost setting that the replayed steps do not show still goes unseen.
