# A store's retries shifted the program's random numbers

**Found by** an independent test of the object stores.

**How it showed.** The program drew from Python's `random`, and the store answered a few requests with
503. The job finished with another model, and `replay` blamed the program.

**Cause.** samestep reads the store inside the worker, and botocore's back-off calls `random.random()`.
So do its renewal of credentials and aiohttp's pool of connections, on fsspec's thread, at any time.

**Fix.** `system/own_draws.py`. Each call to a store sets a context variable, which asyncio hands on to
the call's tasks. While it is set, the `random` module gives out the methods of another generator.
Elsewhere it gives out the same objects as before.

**Test.** `tests/stores/test_beside_the_program.py`.

**Cost.** Once a process has used a store, looking up `random.random` takes about 0.15 µs more.

**Other ways.**

- Saving and restoring the generator fails, since the thread that reads ahead draws while the program does.
- Turning off botocore's retries leaves the other draws, and the other stores.
- Replacing the module's functions changes their identity, by which compilers know them.
- A process for the store would cover everything, but needs a fork of a worker that has threads, or
  loses what the program has told fsspec.
- The first attempt broke dill, which knows a module by its exact type. The module now reduces to its import.

**Limits.** A store's library is not covered if it draws on a thread of its own, from NumPy, or by a
function that it took from `random` before samestep first loaded it. s3fs does none of these.
