# A finished job does not write a lost piece again

**What happens.** A piece's block is deleted from the last checkpoint of a finished sharded job. The same command then exits 0
and says nothing, while `verify` and `load_sharded` go on naming the missing block. That was so in 7 of 8 tries. A lost block of the
weights is named, replayed and written again.

**Cause.** `Steps.advance_pieces` reads nothing once the order is to finish, so the job ends before it misses the piece.

**Still open.** No model is wrong, and the weights can be read. A job that takes another step needs the piece, and replays.

**Test.** `test_a_finished_job_that_is_run_again_writes_a_lost_piece` is the expected failure.
