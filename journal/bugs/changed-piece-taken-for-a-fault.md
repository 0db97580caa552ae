# A program's single change of one holder's piece is taken for a fault (open)

**Found** while mending [the same for `state`](single-change-taken-for-a-fault.md).

**How it shows.** The `update` of `Sharded` adds 1,000 to `piece.state` on rank 2, once, if it is the first to create a file. The job exits 0 without that change.

**Cause.** A wrong piece that does not come again in the review is undone with no evidence of a fault.

**Why it is open.** No fix was tried. The search for a flipped bit covers only the arrays of `state`. It would need the gap between the copies from a `Tie` too, and a search by each holder.
And `test_a_job_goes_on_after_a_flip_in_a_holders_state` requires the job to ride out a change to a single number in every piece of a holder at once, which that rule would not accept.

**Test.** `test_a_change_that_the_program_makes_once_in_one_holders_piece_stops_the_job`, in `tests/open/test_faulty_hardware.py`.
