# A program's single change of one holder's piece was taken for a fault

**Found** while mending [the same for `state`](single-change-taken-for-a-fault.md).

**How it showed.** The `update` of `Sharded` adds 1,000 to `piece.state` on rank 2, once, if it is the first to create a file. The job exited 0 without that change.

**Cause.** A wrong piece that did not come again in the review was undone with no evidence of a fault.

**Fix.** A piece now needs the same evidence as a state: a second finding, or one flipped bit. A piece's digest has no inverse, so each update also reports the sum of its arrays' checksums.
The `Finding` or `Tie` has the gap of the first piece that differs, and at the end of the review its holders search it.

That alone broke `test_wrong_bits_end_in_the_sound_model`, whose faulty machine rounds one number wrongly in each tensor of a piece. So an update also reports the sum of its floats' bits.
If two copies' sums are 1 to 64 apart, that counts as a fault too.

**Tests.** `test_a_change_that_the_program_makes_once_in_one_holders_piece_stops_the_job` and `test_a_flip_in_a_piece_is_recognized_after_the_last_update`, in `tests/faults/test_wrong_states.py`.

**Cost.** Two more passes over each piece's state in each step, which were not timed. A single fault that an update has spread, as Adam's would spread a flip in its moments, now ends in exit 4 after the review, and a resume goes on.
`Finding` and `Tie` have new fields with defaults.

**Left.** A program whose one change is exactly such a bit, or such a rounding, sends the same messages as the fault, so no rule can tell them apart. Changes that cancel in that sum to within 64, but not to 0, pass too.
