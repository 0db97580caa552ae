"""The update that the workers of one machine make together, on one copy of the weights."""
