# After any subprocess, an edit stopped the job

**Found by.** An independent test of the fixes to the loop's end and the program's files. It was in
no release.

**How it showed.** A loop that had once run another program exited 2 when it later imported a module
that had been edited.

**Cause.** Any change after that start counted as possibly the other program's work. A first fix
narrowed that to the rest of the step, which left the case that had shown it.

**Fix.** `Tools` compares the modules' times at the start of the other program with those at its end.
That is when `os.system` or `Popen.wait` returns and has left no process behind, or else the next vote.
No clock is compared with a file's time any more.

**Test.** `test_an_edit_after_a_tool_has_ended_is_not_suspected` and
`test_what_a_tool_writes_in_the_background_is_not_passed_over`, in `tests/worker/test_as_launched.py`.

**Cost.** Each tool costs two listings of `/proc`, and two looks at each module that has yet to be
imported. An edit while a tool runs still stops the job by name, since nothing says who wrote. A tool
that runs in the background for several steps or as a daemon, and then writes over a module of the
launch, is taken for an edit, so the launch's copy runs.
