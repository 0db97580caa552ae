# After a resume with another `--dir`, the printed fork kept spoilt steps

**Found by** an independent test of the core.

**How it showed.** A faulty machine spoilt the steps from 22 on. After a stop, and a resume with another `--dir`, the job printed `fork --at 27`. With the same `--dir` it printed 22. The Slurm script gives a new `--dir` at each requeue.
If no step after the resume was spoilt, the review passed, and the job exited 0 with a wrong model.

**Cause.** A machine was known by its host and folder, so its earlier steps counted as another's.

**Fix.** In `AuditRecord`, a machine that arrives inherits the steps in doubt of all that have left a host of its name or its address. Each audit that it passes works off one of their 32. The checkpoint for such a review is kept too,
except under the entries of 0.5.0, which has deleted it.

**Test.** `test_a_resume_in_another_folder_keeps_a_machines_earlier_steps_in_doubt`, on real processes.

**Cost.** A longer review, and an older checkpoint, if another device takes a machine's place on its host or gets its address.

**What failed.** Nothing related a machine with a new name and a new address to the one that it was. The guess has since given way to [another rule](new-host-forgets-steps-in-doubt.md).
