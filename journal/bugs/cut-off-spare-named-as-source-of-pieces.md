# A sharded job asked a cut-off spare for pieces that its checkpoint had

**Found by** an independent fault storm.

**How it showed.** One machine reached the coordinators and the shared folder, but no other machine. It loaded a checkpoint's pieces, and was left out for its links. A sound spare took its place, and the job made 25 views in 70 s, and no step.

**Cause.** `shards.placed` named spares with bad links as sources whenever the machines in reach lacked a piece. It did so for a view from a checkpoint too.

**The fix.** Only a view that goes on from live pieces may name them. `RollCall._plan` makes such a view only when no checkpoint is in reach.

**Test.** `tests/simulation/test_cut_off_stories.py`.
