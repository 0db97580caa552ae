# An unported script that trains in spawned processes trained to its end

**Found by.** An independent test of suspected bugs in the interface and the connectors.

**How it showed.** With `strategy="ddp_spawn"` each worker trained a model of its own, and the job
exited 2 only afterwards.

**Cause.** The hook on optimizers is in the worker's interpreter, and a spawned one lacks it.

**Fix.** An unported program is stopped when `torch.multiprocessing.spawn` starts a process, or when its
own code starts one with torch loaded. Pools and loaders are left alone.

**Test.** `test_an_unchanged_script_fails_before_it_starts_processes_that_train`, in
`tests/pytorch/test_unported.py`.

**Cost.** As for `lightning-ddp-hangs`. A script that imports samestep and never joins is still refused
only at its end.
