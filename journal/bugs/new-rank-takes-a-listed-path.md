# A new rank took rank 0's path from a list

**Found by** an independent test of recent fixes, on real processes.

**How it showed.** The loop has `if not files: path = f"pred-{job.rank}.txt"; files.append(path)`, and writes to `files[0]`. The job stopped with one worker and resumed with two. It exited 0, and rank 1 wrote to `pred-0.txt`.

**Cause.** With one worker, nothing shows which carried values depend on the rank. [The search for cached paths](new-rank-takes-path-behind-hasattr.md) looked in the source, and only at values that are themselves texts.

**Fix.** A new rank is refused any data of a lone rank that has a word or a path with a `0`, at any depth. That replaces the reading of the source. A `0` does not count if it lies in one of the new process's own settings, or in a text that the same part began with.

**Cost.** One worker that carries `"best-100.pt"` needs `--recover origin` to grow. Counting only numbers that are all zeros would spare it, but would miss `f"{step}{rank}"`, which the source had shown.

At first any text with no space was a word, and any with a slash a path. An independent test then found that this refused programs which 0.6.0 had grown rightly, for `"0.300"`, an ISO date, a row of a CSV file, or `"step 10/100"`.
So a text that is wholly a decimal fraction, a row of numbers, a date or a time no longer counts, nor does the slash of a ratio in a sentence. The refusal also did not say which text had caused it, and now does.
On real processes, 4 of 20 ordinary scripts still need `--recover origin` to grow from one worker: for `"val10"`, `"stage0"`, `"out/step_0.npy"` and `"best_0.987.pt"`.

**What no such rule sees** is [a text in which the rank leaves no `0`](new-rank-takes-a-path-without-a-zero.md), or a rank that is a part of such a number.

**Test.** `test_a_new_rank_does_not_write_to_the_path_that_the_first_has_listed`, and the two before it in `tests/state/test_made_texts.py`.
