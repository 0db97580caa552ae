"""The leader's choice of the ways that vectors take between machines. No result depends on it."""
