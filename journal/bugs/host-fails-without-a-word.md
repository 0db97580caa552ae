# A host's `launch` could exit 2 and print nothing

**Found by** the project's CI, where a test of `launch` failed once.

**How it showed.** A job was refused because of the second host's folder. That host exited 2 with no output.

**Cause.** On every host but the first, the agent prints why the job failed. Since launchers are told of a halt at
once, a launcher could kill its agent before that had heard.

**Fix.** A launcher prints a failure itself unless its agent has exited on its own.

**Test.** `test_a_host_says_why_the_job_failed_if_its_agent_could_not`, in `tests/launcher/test_launch.py`. The
test that first failed is unchanged.

**Cost.** None.
