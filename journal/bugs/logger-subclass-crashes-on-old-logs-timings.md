# A logger's subclass that read a timing crashed at each resume

**Found by** an independent test of the loggers' fixes. 0.5.0 resumed such a job.

**How it showed.** `logs["eval_runtime"]` in `on_log` raised `KeyError` after a plain stop and resume.

**Cause.** The subclass was given earlier logs from the restored history, which has no timings.

**Fix.** An earlier log on which the subclass raises an error goes to its library's method. At first that was only `KeyError`, but `logs.get` gave a `TypeError`.

**Cost.** That row lacks the subclass's additions.

**Test.** `test_a_subclass_that_reads_a_timing_resumes`, of whose three cases two failed before. The script that showed it passes.
