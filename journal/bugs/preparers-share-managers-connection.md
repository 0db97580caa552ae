# Preparers shared the worker's connection to a `multiprocessing.Manager`

**Found by** an independent test of ordinary programs, and reproduced on real processes.

**How it showed.** A proxy that had been used before the loop made `prepare` exit 1 with a broken pipe. In 0.3.0 it failed too, with garbled answers. The message's
remedy, `preparers=1`, was worse: the worker and the preparer got each other's answers. A proxy that was first used in `prepare` always worked.

**Cause.** Preparers come from `os.fork`, so the hooks by which `multiprocessing` renews its objects in a child never ran.

**Fix.** A preparer runs them. That also gives a `multiprocessing.Queue` that was in use a new thread to send with.

**Test.** `test_each_process_has_its_own_connection_to_a_manager` and the one after it, in `tests/interface/test_prepare_beside_the_program.py`.

**Cost.** One connection to the manager for each preparer.
