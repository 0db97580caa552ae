# Accelerate's logger kept a long job from resuming

**Found by** an independent test of ordinary scripts. 0.5.0 has it too.

**How it showed.** With `accelerate.logging.get_logger`, a `logger.info` behind a carried counter made each fork and each resume from a checkpoint exit 2.

**Cause.** A call was named after its object's own class, and only `logging`'s own classes counted as output.

**Fix.** A library's subclass of `Logger` or `LoggerAdapter` counts as a `Logger`.

**Test.** The case "accelerate's logger" of `tests/state/test_lost_effects.py`.

**Cost.** None.
