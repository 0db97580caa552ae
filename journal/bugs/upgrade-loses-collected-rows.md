# A collecting `on_metrics` callback had the wrong steps after an upgrade from 0.5.0

**Found by** running the known issue of a fork at a checkpoint of 0.5.0.

| How it showed | Cause | Fix |
| --- | --- | --- |
| The fork exited 2, and nothing could rebuild the list | `fork` copied the old checkpoint | [It replays from step 0](rebuilt-fork-of-old-job-refused.md), and the fork's callback gets every step once |
| With `--recover origin`, as the refusal advises, the job ended with 3 rows for 12, and exited 0 | The old ledger does not say that the callback collects, so the rows were not sent again | They are, whenever such a job has carried data and goes back to step 0 |

[The refusal](upgrade-trusts-more-partial-checkpoints.md) went by the words of the call of `on_metrics`, in the loop's own files. It now also follows the callback itself.

**Test.** `test_its_callback_collects_each_step_once`, in `tests/postmortem/test_forks_of_older_data.py`, on a run that 0.5.0 wrote.

**Cost.** A callback that only logs gets those steps twice too.
