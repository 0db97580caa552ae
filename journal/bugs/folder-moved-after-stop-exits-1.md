# Moving the shared folder right after a stop made every host exit 1

**Found by** an independent test of the fix for `first-start-without-share`, which had brought it.

**How it showed.** After `samestep stop && mv shared elsewhere`, each `launch` waited 65 s and blamed a missing
mount.

**Cause.** The hosts look for the history after their processes have gone, which is later than `stop` returns.

**Fix.** A host blames the mount only if the folder that it sees is claimed by this job, and lacks the history.

**Since then.** [The run's token](../runs.md) has replaced that check after the halt, and its unit test went with it.
