# Two jobs that differ in `LORA_RANK` still trained together

**Found by** an independent test of [the comparison of variables](two-jobs-taken-for-one.md).

**How it showed.** Both hosts exited 0, with a sum of neither job.

**Cause.** Any name that ends in `RANK` or `SCRATCH` was taken to describe the host.

**Fix.** Those are listed one by one.

**Test.** `test_only_settings_that_the_program_names_count`.

**Cost.** None.
