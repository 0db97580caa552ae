# A copy of the model, or a log in memory, is refused in a new home

**Open.** It came with [the seals](../trusting-a-folder.md).

**How it shows.** A loop sometimes keeps `best = copy.deepcopy(model)`, or prints to a `StringIO`. Resumed with another home and no secret of the user's, the job exits 2, names the variable and offers `--trust`. Nothing is lost.
A copy that every pass makes anew was not refused.

**Cause.** `state/outside/unsealed.py` lets unsealed data make only objects of the program's classes that the loop names, and put texts only where the loop writes. `deepcopy` names no class, and `print(file=...)` is not read as a write.

**Test.** `test_a_copy_of_the_model_or_a_log_in_memory_resumes_in_a_new_home`, in `tests/open/test_unsealed_data.py`.
