# A new rank takes a path that was made from `rank + 1` (open in part)

**Found by** a reading of [the fix for listed paths](new-rank-takes-a-listed-path.md), and shown by an independent test.

**How it showed.** The loop has `if not files: files.append(f"part-{job.rank + 1}")`. The job stops with one worker and resumes with two. Rank 1 got `part-1`, and nothing was named.

**Cause.** With one worker, nothing shows which carried values depend on the rank. Only a text with a `0` was refused.

**Fix.** A lone `1` counts too, but only in data that the source fills from a rank, or that it asks for before it does so. [The search for cached paths](new-rank-takes-path-behind-hasattr.md) says which that is, and now also sees `append` and `+=`.
The growth is refused by name. A plain text that the program makes if it lacks it is left to the new rank, as one with a `0` is.
Refusing each `1` was not built, since it would stop a program that keeps `"top1"` or `"best-1.pt"`. Four such programs that also format `rank + 1` still grow. The search runs only when one worker grows, so no step pays for it.

The rank may also reach the text by another name, as in `k = job.rank + 1` or through a function's result. So each word counts that is given a rank plus something, or what is made from such a word. That only refuses, and never leaves data out.

**What stays open.** A text that shows neither digit, as from `"abc"[rank]`, or that gets its rank through a function's argument or a library. Refusing every text would stop each program that keeps a file's name.

**Test.** `test_a_new_rank_is_not_given_a_path_that_counts_ranks_from_one` and the three after it in `tests/state/test_made_texts.py`. The last test there has the other names, and an expected failure in `tests/open/test_misjudged_data.py` has the letter.
