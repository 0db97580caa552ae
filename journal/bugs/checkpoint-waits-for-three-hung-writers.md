# A checkpoint waited for three hung writers, beside sound machines

**Found by** reading [the waits](../waits.md).

**How it showed.** The leader's clock began at a writer's first answer. With no answer, only the agents' own limit of ten minutes and more ended the try, and the next went to the same three machines.

**Options.** A clock from the request alone cannot tell a large state from a hung disk, and would write it twice. So each agent says for how long its save has moved no byte.

**The fix.** Once that is two deadlines on every writer, the next three machines are the writers, and get twice as long. They also take over from three that have failed, if the job need not wait for that checkpoint. A job of up to three machines has nobody else to try, and waits as before.

**Tests.** `tests/simulation/test_limit_stories.py` and `tests/faults/test_limits.py`.
