"""An agent's side of a job: its workers, and its attempt at each step."""
