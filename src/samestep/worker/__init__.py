"""The library inside the user's program."""
