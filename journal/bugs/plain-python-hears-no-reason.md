# Under plain `python`, a refused job sometimes ended in `ConnectionResetError`

**Found by** a failure of `test_advice_to_give_an_option_comes_with_a_command_that_takes_it` in CI. Sixty runs of
its commands on a busy machine repeated it once.

**How it showed.** The job printed its refusal, but the program got `ConnectionResetError` in place of `JobFailed`,
and no advice on how to give an option. A folder that was in use always ended so. If the job ended while the
program was in a pass, its next message raised a connection error too.

**Cause.** Only the agent told the program why the job had ended. The launcher kills an agent that the halt does
not name, and could do so before the agent had passed the refusal on. A refusal by the launcher itself starts no
agent. Linux then reports a reset, and not an end of file, because the program's first message was never read.

**Fix.** The launcher, which also holds the link, writes the job's end to it as its last act
(`launcher/last_word.py`). A worker drops a send to a closed link, and reads on: it finds the reason there, or says
that its agent is gone. The test that failed is unchanged.

**Test.** The three `test_the_program_hears_of_*` in `tests/launcher/test_no_launcher.py`. All failed before.

**Cost.** One small write at the end of a job that has no launcher.

**What failed.** A test that held the agent before its start never got the refusal, since the leader refuses only
once an agent has called.
