# A fork trained a layer that its script had frozen

**Found by** an independent test of forks.

**How it showed.** The fork's script called `requires_grad_(False)` on a layer before `join`. The restore set it back, and nothing said so.

**Cause.** The ledger kept only the plain numbers and words of the first state, so only those could be named as overridden.

**Fix.** `Start.setup` has digests of all else that a snapshot holds: arrays, `requires_grad`, layers' settings and other contents. The log names each that
differs from what the job's first program set up. If an earlier release began the job, it says that it cannot name those.

**Test.** `tests/protocol/test_overrides.py`.

**Cost.** A program whose first weights have no seed is told at each resume that they are overridden.

**Other ways.** Letting the script's flag win was not built. The resume's replay would then differ from the ledger.
