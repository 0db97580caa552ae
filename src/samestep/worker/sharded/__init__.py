"""`samestep.Sharded`: a worker contributes to pieces, and updates those that its agent lends it."""
