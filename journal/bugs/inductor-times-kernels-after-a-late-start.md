# Inductor could still choose kernels by time if CUDA started after `join`

**Found by** reading torch 2.13's source. No GPU has shown it.

**Cause.** `torch.use_deterministic_algorithms` also sets Inductor's `deterministic`, which stops it from timing kernels whose choice changes bits. But that call imports the
compiler, which is unsafe under the lock of CUDA's start. So a late start set only torch's own flag.

**Fix.** Inductor's flag is set at once if its settings are loaded, and otherwise when they are imported. An environment variable would not reach settings that are loaded already.

**Test.** `test_inductor_becomes_deterministic_too_when_cuda_starts_late` checks the flag, on a CPU.
