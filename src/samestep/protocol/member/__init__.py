"""An agent's side of a job, as a state machine with no I/O. Begin reading at `member.py`."""
