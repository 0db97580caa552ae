"""What a call of a pass leaves where no search can see it. The source shows such calls."""
