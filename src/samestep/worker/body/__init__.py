"""One run of a step's body: its slots, and its contributions on their way to the agent."""
