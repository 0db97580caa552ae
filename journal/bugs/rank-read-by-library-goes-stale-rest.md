# A rank went stale if it was taken from a copy of the environment, or by native code

**Found by** listing what [the fix for libraries](rank-read-by-library-goes-stale.md) had left.

**How it shows.** A package has `IS_MAIN = dict(os.environ)["RANK"] == "0"`. Rank 0's machine is drained, and the job exits 0 with no export.

**Cause.** A library's read did not count if it came from going through all variables, since tqdm and fsspec do that as they are imported.

**A first fix.** Such a read counts if a file of the calling code has the text `"RANK"`, other than to ask `os.environ` itself. A library that only imports the reader is no caller. It also counts if pydantic-settings fills a field named `rank`, which was checked by a run, and has no test.

**Its cost.** Such a program paid one start of a worker when rank 0 changes. The 14 such reads in starts of torch, JAX, pandas, transformers, datasets, peft, trl and wandb did not count.

**What it left.** A read by native code, by a subprocess or from `os.environb`. And a copy that one module of a library makes, and another reads later.

**An attempt that failed.** A preloaded `getenv` heard a call by way of `ctypes.CDLL(None)`, but not one by way of `ctypes.CDLL("libc.so.6")`. It would mend only a part, and stand in front of each `getenv` of each worker, so it was not built into the product.

**Fix.** [Every program counts as having read its rank](../assuming-a-read.md), and the watcher is deleted. That entry has the cost.

**Test.** `test_a_rank_that_was_read_before_the_loop_follows_a_shrink`, with a read by `libc`.
