# A program that `prepare` started could not be terminated

**Found by** an independent test of ordinary programs.

**How it showed.** `prepare` started a decoder, and called `terminate()` and `wait()`. The job stayed at step 0,
under 0.3.0 too.

**Cause.** A preparer ignores SIGTERM and SIGINT, since a batch scheduler signals every process. It did so by
`SIG_IGN`, which survives `exec`.

**Fix.** It uses a handler that does nothing, which `exec` resets. System calls are restarted after it.

**Test.** `test_a_program_that_prepare_starts_can_be_terminated` in
`tests/interface/test_prepare_beside_the_program.py`.

**Cost.** A scheduler's SIGTERM to every process now ends such a child too, as it does one that the worker started.
