# Two machines of one worker hashed and copied the whole state at every step

**Found by** an independent measurement of 0.4.0 with 1 GiB of state. A step of two machines took several times that of three.

**Cause.** Where one fault could leave one worker, the states were compared at every step, and each comparison began a recording with a full snapshot.

**Fix.** The recording is gone, and such a job compares as often as any other. The fault pays, with a replay (`../matched-passes.md`).

**Test.** `test_drift_in_a_large_state_is_found_within_64_steps` expects two machines to compare at step 64, where 0.4.0 did so at step 11.
