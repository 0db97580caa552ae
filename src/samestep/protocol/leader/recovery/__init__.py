"""The way from a fault to the next view, and where its state comes from."""
