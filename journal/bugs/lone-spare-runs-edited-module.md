# A spare that took over alone ran an edited module

**Found by.** An independent test of the bugs that the journal and the manual had listed.

**How it showed.** A module was edited during a job of one machine, which then died. The spare ran
the edit, and the job exited 0 with another digest.

**Cause.** A spare read modules only when it was called on. With no member left to compare it with,
the edit passed for a resume's.

**Fix.** A spare copies the modules at its launch. For a file that it could not foresee, it reports
that the file has changed since then, and the leader stops the job if the digest is not the ledger's
either. Both signs are needed: hosts may each have their own settings, and the job itself may have
made the file after the launch. `../one-program.md` has the design.

**Test.** `test_a_lone_spare_runs_the_files_of_its_launch`, in `tests/worker/test_as_launched.py`.

**Cost.** `Start` has two more fields.
