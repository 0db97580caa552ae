# A copy of the model, or a log in memory, is refused in a new home

**Open.** It came with [the seals](../trusting-a-folder.md).

**How it shows.** A loop sometimes keeps `best = copy.deepcopy(model)`, or prints to a `StringIO`. Resumed with another home and no secret of the user's, the job exits 2, names the variable and offers `--trust`. Nothing is lost.
A copy that every pass makes anew was not refused.

**Cause.** `state/outside/unsealed.py` lets unsealed data supply only numbers. A log is a text, and a copy of a model is an object. With no seal, the user's own cannot be told from a stranger's.

**Attempt.** So the data must be rebuilt. A prototype treated what the rule refuses as lost, which leaves it to the usual recovery. A job of 100 steps with a `StringIO` still exited 2, and asked for `--recover origin`.
With that option the log was whole, but the resume took 12 s in place of 2, which is as long as the whole job. After an edit to the update it exited 4 at step 1.
As a default, that would repeat all training in each new container, so it was not kept.

**Untried.** A copy of a model could be made from the one in `state`, and be given only the saved numbers. That would not help a log.

**Test.** `test_a_copy_of_the_model_or_a_log_in_memory_resumes_in_a_new_home`, in `tests/open/test_unsealed_data.py`.
