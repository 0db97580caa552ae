# The first remedy for a Hugging Face `IterableDataset` failed at the resume

**Found by** an independent test of ordinary programs, and reproduced with the `datasets` package.

**How it showed.** A data set that was only read for validation stopped the job at step 1, as the rule for objects with a `state_dict` says.
`samestep_scratch = True` worked. But the message first said to add it to `state`, and that job ran until its resume exited 2.

**Cause.** Its `load_state_dict` only notes where the next `iter` is to begin, so its `state_dict` does not come back.

**Fix.** It is refused by name in `state`, and the rule's message offers only the mark.

**Not chosen.** Exempting it from the rule. A program that trains from an iterator of it would then begin that afresh after a restart.

**Test.** The two `test_a_hugging_face_stream_*` in `tests/state/test_odd_values.py`, with a stand-in for the class.

**Cost.** Validation on such a data set still takes that one line.
