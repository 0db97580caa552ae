# A job under plain `python` recorded a command that was never typed

**Found by.** An independent test of the operator's tools.

**How it showed.** A script took its options out of `sys.argv` before `join`. `replay` ran it with
none, and exited 4.

**Cause.** With no launcher, the arguments and the folder were read at `join`.

**Fix.** They come from `sys.orig_argv`, and from the folder in which samestep was imported.

**Test.** `test_a_replay_has_the_command_and_the_threads_that_the_job_began_with`, in
`tests/worker/test_as_launched.py`.

**Cost.** None. A `chdir` before `import samestep` is still not seen.
