"""What the program keeps outside its state, and a restarted worker would therefore lose."""
