# After a bit flips in one rank's state, the job cannot be resumed (open)

**Found by** an independent test, in which the program planted the fault.

**How it shows.** The job exits 4 at the next comparison of the states, and so does every resume on sound machines.

**Cause.** A large state is not compared at every step, so the damaged rank's gradients have been committed by then. No replay can give those sums. [Faulty hardware](../faulty-hardware.md) has the options.

**Mended so far.** Only the messages. Both name hardware as a possible cause, and print a `fork` that leads to the right model.

**Tests.** In `tests/open/test_faulty_hardware.py`, `test_a_job_goes_on_after_a_flipped_bit` is the expected failure. The test after it runs each printed command.
