"""What the processes say to each other, one module for each conversation."""
