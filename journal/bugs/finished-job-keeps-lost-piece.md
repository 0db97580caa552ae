# A finished job did not write a lost piece again

**What happens.** A piece's block is deleted from the last checkpoint of a finished sharded job. The same command then exits 0
and says nothing, while `verify` and `load_sharded` go on naming the missing block. That was so in 7 of 8 tries. A lost block of the
weights is named, replayed and written again.

**Cause.** `Steps.advance_pieces` reads nothing once the order is to finish, so the job ends before it misses the piece.

**Fix.** When a view that is to finish starts from a checkpoint, a machine lets its workers end only once it has read its pieces.
A lost one then ends the view, as a lost block of the weights does. So running a finished job again reads the sharded state.

**Test.** `test_a_finished_job_that_is_run_again_writes_a_lost_piece`.
