# A library's object began afresh if it was changed by another name

**Found by** an independent test of [the fix for inner objects](library-sampler-in-own-object-restarts.md). 0.5.0 and 0.6.0 have it.

**How it showed.** A pass calls `partial_fit` on a scaler of scikit-learn's as `scalers["g"]`, as a function's argument, or as a method's local variable. A fork exited 0 with a weight of 0.6135 for 0.6392. A kill of rank 0 could exit 4.

**Cause.** `parts/held.py` took a library's object only if one dotted name spelled both it and its method. It also lost the object once that name stood for another.

**Fix.** The census already comes to every object to which a variable leads. Each of a library's that is all data now becomes a root, whatever the source says, and is held by a weak reference.
A handle that it gains, as a `ctypes.CDLL` does at a first call, is named only if its data has changed too. Restored data could then say that the handle is there.

**Options tried.**

- *Take each reachable object of which the code names any public method.* It mended all three forms, but it is one more guess from the source. It was dropped when it refused three programs that refit a probe. This fix has that price too: no rule tells a refit from an update.
- *A walk of its own from the running frames,* in a design review. It does not reach closures or other modules. The census does, at no further cost.
- *Take a Trainer's objects too.* That passed the whole corpus, but a subclass of the Trainer then carried `trainer.state`, and its resume exited 2. The adapter saves those itself, so what it holds is left to it.

**What stays.** The search by name, since stored checkpoints file their objects under those names. It also finds pictures, and containers in objects that hold more than data.
A tokenizer or a configuration of Transformers' counts only by name, since any call changes it. An object in a container of over 1,000 items [is not found](library-object-in-large-container-restarts.md).

**Cost.** CPU time of one checkpoint's search, in three alternating runs each:

| The program has | Before | After |
| --- | --- | --- |
| A tokenizer of 50,000 words, and a collator | 11 to 13 ms | 11 to 13 ms |
| A data set of Hugging Face's | 11 ms | 11 to 12 ms |
| A Trainer with a model of 12 layers | 49 to 53 ms | 50 to 58 ms |
| A `TensorDataset` of 100 MB, and its loader | 11 ms | 20 to 21 ms |
| A bare tensor of 100 MB | 21 to 23 ms | 19 to 25 ms |

So a data set in memory is now read at each checkpoint, as its tensors always were in a variable. None of the five stored a byte more.

**Test.** `tests/state/test_objects_by_reach.py`, also on real processes.
