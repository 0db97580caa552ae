# A pool on a store could not restart on its disks

- **Found by** an independent test of 0.5.0.
- **How it showed.** Each machine with a seat exited 2, saying that the store's URL must be a path.
- **Cause.** `join_pool` kept the URL as a `Path`, which differed from the remembered one.
- **Fix.** It passes on the located folder.
- **Test.** The case that first showed it holds on real processes. The project has `test_a_pool_on_the_store_restarts_on_its_own_disk`.
- **Cost.** None.
