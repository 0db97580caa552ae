# A finished job that carries data was refused with the wrong advice

**Found by.** A reading of the fix for carried data. It was then reproduced on real processes.

**How it showed.** A job of over a minute had finished, and the same command exited 2. It advised
`--recover lossy` "if training does not depend on it". With that, the code after the loop exported an
empty list over the 12 entries of the first run.

**Cause.** A finished job runs the code after its loop again, and the refusal spoke only of training.

**Fix.** The refusal stays, since it is what protects the export, and a replay may take days. It now
says that the job has finished, and that it is the code after the loop which must not need the data.

**Test.** `test_a_long_job_is_refused_until_the_user_chooses`, in `tests/interface/test_carried_data.py`.

**Cost.** None. Such a rerun still needs an option.
