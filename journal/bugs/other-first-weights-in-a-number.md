# A whole number or a text from first weights that a later worker builds otherwise

**How it shows.** The weights have no seed, or one for each rank, and `k = int(w.argmax())` stands between `join` and the loop. A resumed worker has another `k`,
with no error unless `k` acts in the steps that it replays.

**Cause.** That code saw the first state as the worker had built it. Only its arrays and floats were compared with the job's, since whole numbers and
texts mostly come from the rank or the first step. No release has it.

**Fix.** Such a worker [gets the checkpoint of step 0](../first-and-last-state-in-join.md) in `join`. Where no machine has that, all plain values are compared, and one that differs is refused by name.

**Tests.** `tests/interface/test_other_first_state.py`, and `test_a_whole_number_from_other_first_weights_is_named`.
