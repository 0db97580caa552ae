"""Opening, watching and closing each step."""
