# A refused resume moved the job to its `--checkpoint-dir`

**Found by** an independent test of the ledger and the disks.

**How it showed.** A resume with other `slots` and a new folder was refused, but the job remembered that folder. Once the user had deleted it, `load_state` failed, and the next resume made it again.

**Cause.** The launcher and the first view record the folder before `join` has judged the resume.

**Fix.** A resume that exits 2 or 4 before it takes the job further gives it back its former folder, in `run.json`, if the job is still there. The leader prefers the ledger's
later folder to that one only once the job has got further in it.

**Not chosen.** Copying nothing until the resume is accepted. The workers need the checkpoints to get that far. Taking the folder back in the
ledger's history was built first, and would have sent a copy of a run back to its original's folder after one refusal.

**Test.** `test_a_refused_resume_leaves_the_job_in_its_folder`, in `tests/launcher/test_shared_folder.py`.

**Cost.** The new folder keeps its copy of the job. Delete it before you give it to another.
