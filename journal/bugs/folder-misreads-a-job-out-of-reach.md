# `status` and `resize` called a job over that they could not reach

**Found by** independent tests of the commands, as leads.

**Cause.** They took what a folder last recorded for the job's present state.

| Command | It said | Now |
| --- | --- | --- |
| `status --json` of a running job's shared folder | `interrupted` | `running`, if coordinators hold the lock or renew the lease |
| `status` on an idle host, with no shared folder | Its last state | The same, and that others may have gone on. Nothing there can tell more |
| The same, with a shared folder that is in use | `interrupted` | The same, and that the job is running without this host |
| `resize` on a host with no coordinator | That no job is running | That it cannot reach the job |

**Tests.** `test_a_shared_folder_tells_a_running_job_from_a_killed_one`, `test_a_dropped_host_does_not_say_that_it_has_stopped_the_job` and `test_a_host_with_no_coordinator_does_not_call_its_job_over`.

**Cost.** `status` of a killed job in a store watches its lease for four seconds.
