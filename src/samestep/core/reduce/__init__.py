"""What a reduction is, the one tree that sums follow, and who sends what to whom."""
