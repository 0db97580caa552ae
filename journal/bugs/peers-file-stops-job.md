# A file that another machine wrote was taken for an edit

**Found by.** An independent test of the fixes to the loop's end and the program's files. It was in
no release.

**How it showed.** Rank 0 kept `progress.json` up to date in a shared folder, and every rank read it
before `join`. A worker's death on another machine then stopped the job with exit 2. So did a module
that rank 0 generated.

**Cause.** Only the writer's own machine knew that the program had written the file.

**Fix.** Votes name such files, and the ledger keeps the names, so that they outlive the writer's
machine and the leader. The agent makes the check, with that list. A module is new, and so no edit,
if it lies beside the script with no copy, or in a folder that the launch did not see. A mark in the
file's extended attributes would have been shorter, but many shared file systems have none.

**Test.** `test_a_file_that_another_machine_writes_is_no_edit`, in
`tests/worker/test_as_launched.py`.

**Cost.** One field each in `Commit`, `Directive` and `Findings`. The job still stops by name if
another machine generates a module in a folder that was there at the launch, or writes a file for
the first time in the very pass in which a worker is replaced.
