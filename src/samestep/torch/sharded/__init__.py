"""`train(..., shard=True)`: a torch optimizer's state, kept in a `samestep.Sharded`."""
