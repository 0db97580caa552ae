# The case of a chunk that fits no route could no longer run

The bug was mended before 0.3.0, and `test_a_chunk_that_fits_no_route_is_reported_and_harms_nobody` shows that it still is.
Its case calls two internal functions, and failed with a `TypeError` once damage began to name its sender.

`add_receiver` now takes the peer as an optional last argument, and `damaged` takes the attempt as one pair, as `start` does, and then the sender.
Both shapes were chosen so that the case runs unchanged. Its listener ignores the two values, and no branch exists for it.
