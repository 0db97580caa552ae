# Unported Accelerate scripts that ask for the CPU exited 1

**Found by.** An independent test of suspected bugs in the interface and the connectors.

**How it showed.** `Accelerator(cpu=True)` crashed three times, with advice to export `MASTER_ADDR`.

**Cause.** Accelerate checks torchrun's variables itself, and only torch's own error was explained.

**Fix.** Any error before `join` that names `MASTER_ADDR` or `MASTER_PORT` gets the advice on porting,
with exit 2.

**Test.** `test_an_unchanged_script_fails_before_it_trains`, in `tests/pytorch/test_unported.py`.

**Cost.** None.
