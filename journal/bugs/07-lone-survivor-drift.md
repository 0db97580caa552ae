# A lone survivor's drift was copied

**Found by.** An independent test of the bugs that the journal and the manual had listed.

**How it showed.** With 32 MiB of state, rank 0 of two changed it alone at step 5, and rank 1 was
killed in step 8. The job exited 0 with that change on both ranks.

**Cause.** Any live state was copied. A large state is compared only every few steps, and no state's
last pass has been compared, since a rank reports it with its vote on the next step.

**What fell short.** 0.4.0 kept a recording where one fault could leave one worker (`../lone-survivor.md`). A change was still kept under `balance`,
before a shrink or a stop, with a spare of another size, if the pass killed the others twice, and after several faults in a job that had just been restored.

**Fix.** The ledger knows which passes a second process has matched, and no job finishes until all are (`../matched-passes.md`).

**Test.** `tests/interface/test_survivors.py` and `tests/simulation/test_survivor_stories.py`, which hold what were the expected failures,
and the simulator's `survivors` scenario. The outside check no longer excuses any drift.

**Cost.** A replay from the last checkpoint for each fault that leaves one worker.

**What is left.** Two survivors that made the same change agree with each other, and are believed.
