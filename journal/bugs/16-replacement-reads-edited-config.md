# A replacement read edited settings

**Found by.** An independent test of the bugs that the journal and the manual had listed.

**How it showed.** `config.json` was edited in a value that acts from step 20, and both workers were
killed at step 10. The job exited 0 with another digest.

**Cause.** Only Python modules were kept or compared.

**Fix.** An audit hook digests the small text files that are read before `join`. A later worker that
reads other contents stops the job by name, unless the program wrote the file itself. A resume says
that the file was edited. Serving a copy through a replaced `open` was weighed and not built: a
program that polls a file would never see it change. `../one-program.md` has the design.

**Test.** `test_a_replacement_that_reads_edited_settings_stops_the_job` and
`test_a_file_that_the_program_keeps_writing_stops_nothing`, in `tests/worker/test_as_launched.py`.

**Cost.** Editing such a file during a job now stops it at its next fault, even if the edit is
harmless. Binary files, those over 1 MiB, those that C opens, and any after the first hundred are
not covered.
