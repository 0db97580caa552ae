# A program's single change of one bit is taken for a fault (a limit)

**What remains is a limit of the contract, and is not fixed.** The program breaks rule 2, and sends the very messages of a flipped bit. [The manual](../../docs/determinism.md#breaches-that-no-check-sees) states it, and its test stays.

**Found** while mending [larger changes](single-change-taken-for-a-fault.md), and [those of pieces](changed-piece-taken-for-a-fault.md).

**How it shows.** Rank 1 of three sets a 1.0 in `state` to 1.25, against the rules, if it is the first to create a file. The job undoes that, calls the machine a suspect, and exits 0.

**Cause.** One flipped bit that does not come again in the review counts as a fault.

**Why it is open.** That program sends the same messages as a machine with a flipped bit, so no rule can stop one and go on with the other. To stop both would end the promise that a job rides out a flip.

**Test.** An expected failure in `tests/open/test_faulty_hardware.py`.
