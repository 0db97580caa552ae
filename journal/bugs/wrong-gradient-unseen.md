# Wrong gradients from a trusted machine are committed (open)

**Found by** an independent test, in which the program planted the fault.

**How it shows.** From step 30, one machine's gradients are 1,024 times too large. The job exits 0 with a wrong model.

**Cause.** Only a new worker's slots are computed twice. [Faulty hardware](../faulty-hardware.md) has the options, none of which is built.

**Test.** `test_a_machine_with_wrong_gradients_is_noticed`, in `tests/open/test_faulty_hardware.py`, is the expected failure.
