# A spare that came back with an empty disk changed the world size

**Found by** an independent test of the bugs that the journal and the manual had listed.

**How it showed.** A job without `slots` lost its member of 2 workers and its spare of 3. The spare was back first, wiped, and finished the job with
another digest and exit 0.

**Cause.** A new folder of another size was taken for a request to resize, if no agent had a size that the job had had. A resize that was pending, or had
lapsed at a stop, counted as such a request too, since the wanted number of machines then differed from the last.

**Fix.** A new folder shows nothing by itself. The launchers tell each agent how many they start in all, and other sizes are taken only once all of those
have come and none has an old size. Agents that are started by hand wait, and `status` names `--min-machines`, which allows any size. A number of
machines is a request only if `--machines` itself has changed.

| Other ways | Why not |
| --- | --- |
| Take another size after a clean stop | A preemption is a clean stop, and wipes disks |
| Always ask for an option | `samestep run --workers 4` in a new folder is already explicit, and so are a fork and a replay |

**Tests.** `test_an_empty_folder_of_another_size_waits_for_the_member`, and two rows in `tests/protocol/test_roster.py`.

**Cost.** Bare agents that move a job without `slots` to new folders of another size now need `--min-machines`. So does a `launch` that does so while one of its hosts is down.
