"""The leader's side of a job: views, commits, recoveries and checkpoints."""
