# A named evaluation mixed the sums of models with different settings

**Found by** an independent test of [the fix for a library's objects](named-functions-agree-on-the-sample.md). 0.5.0 has it too.

**How it showed.** Two ranks gave one name to models that differed in `generation_config`, in PEFT's disabled adapters, in a forward hook, or in their mode.
Their own sums were 66,064 and 89,178, and both got 77,166 with exit 0. The program breaks the rule for a name.

**Cause.** A layer counted only by its public plain or callable attributes and its `config`, and `training` was left out.

**Fix.** Each layer's mode and forward hooks count, and so does every attribute of a layer that has a library's code.

**Cost.** Ranks whose layers differ in these share no part, so each computes a whole total. The job stops only if those differ.
Seven kinds of model, of which one rank alone had run a batch, still had equal digests. A traced one no longer has, and a compiled one had none before either.
The digest of a Llama of 32 small layers takes 0.09 s of CPU for 0.06 s, in single runs on a busy host.

**Test.** `test_a_layers_mode_hooks_and_further_attributes_count`.
