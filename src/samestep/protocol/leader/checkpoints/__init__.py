"""When a checkpoint is saved, when it counts, and how many copies it has."""
