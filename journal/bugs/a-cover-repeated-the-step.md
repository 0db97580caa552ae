# Some covers made the survivors compute the whole step again

**Found by** a design review, which could not say why. A simulated referee that counts each machine's slots found the first two causes, and the slots of 48 real agents showed the third.

| Cause | Fix |
| --- | --- |
| `all_work` turned true once a covered machine with few slots had gone. A run that had been told otherwise no longer served | It is worked out from the step's first deal |
| Lingering was switched off for 100 steps or more when all machines were idle. The last heartbeat of one that had died while it waited still said so | All must say so twice |
| The machine went after its contributions, so the sums were complete and the others' bodies had returned | Such a body runs again for the new slots alone, and the agent keeps its first contributions |

The third fix passed in the simulator and did nothing on real workers. It left out any run that had a report for audits, and under `job.steps` every run has one.

**Still so.** A body that has left its loop over the parts, and waits for a result, runs again for all its slots. The agent cannot know that it will contribute no more.

**Tests.** The scenario `dealings`, and `test_a_step_function_that_has_returned_runs_again_for_the_new_slots_alone`.
