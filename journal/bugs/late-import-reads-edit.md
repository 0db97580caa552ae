# A module that was imported late had an edit in it

**Found by.** An independent test of the Python interface.

**How it showed.** The pass first imported `schedule.py` at step 10, and the file was edited at step
5. The job exited 0 with 71267.75 in place of 86464.5. A deletion crashed it.

**Cause.** A file was kept from its first import, and not from the launch.

**Fix.** The template copies every module that the script can be seen to import, anywhere, and those
beside them. A late import runs the copy, unless the program has written the file. One that has no
copy and has changed stops the job by name. `../one-program.md` has the design.

**Test.** `test_a_module_that_is_imported_late_is_that_of_the_launch` and
`test_a_module_that_the_program_makes_is_never_an_older_one`, in `tests/worker/test_as_launched.py`.

**Cost.** Up to 4 MiB of source is parsed at a launch, and each worker has an audit hook. If a
module changes in a step in which the program has started a process, and is first imported later,
the job stops, since an edit looks the same as that process's work.
