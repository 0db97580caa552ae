"""What becomes of a restarted program that does not go to its loop."""
