# A rerun wrote first weights over a finished export before it was refused

**Found by** reasoning about what [the watch for a skipped loop](../skipping-the-loop.md) cannot see.

**How it showed.** A thread started the loop, unless a file said that training was done. A rerun with a new argument exported the first weights, and then exited 2. Under plain `python` it exited 0.

**Cause.** No reading of the source can see every skip in time. And a worker that was to replay from step 0 was not taken to have skipped anything.

**Fix.** Between `join` and its loop, a restarted worker keeps each file from before the launch that it is about to empty, replace or delete. If the job fails or is stopped before any of the machine's workers has come to the loop, the agent puts those back, once its workers are dead.
With no launcher, the process does so as it exits. A worker that joined a job with committed steps, and never asks for one, has skipped its loop at step 0 too.

**Test.** `tests/interface/test_former_files.py`.

**Cost.** A copy or a hard link of each such file until the loop begins. A start that fails before its loop for any reason also gets its files back, even a log that it opened with `"w"`.

**Not covered.** An upload, a subprocess, a native writer other than PyTorch's and safetensors', a file for which there is no room, an interrupted `launch`, and an agent that is killed before the refusal. The export has the first weights until it is put back.
