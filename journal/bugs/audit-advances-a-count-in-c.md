# An audit advances a count that a library keeps in C (a limit)

**What remains is a limit of the contract, and is not fixed.** The program breaks rule 3, and any retry advances that count too. [The manual](../../docs/determinism.md#breaches-that-no-check-sees) states it, and its test stays.

**Found by** listing what the fix of [`audit-advances-a-generator`](audit-advances-a-generator.md) had left.

**How it shows.** The step function calls libc's `rand`. With `--audit 1` the job exits 0, with another model than under `--audit 0`.

**Cause.** Tallies are read from Python source.

**Why it is open.** Only ending all audits would cover it.

**Test.** An expected failure in `tests/open/test_hidden_counts.py`. It passes with `--audit 0`.
