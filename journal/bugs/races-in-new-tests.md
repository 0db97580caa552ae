# Six new tests could fail on a correct product

**Found by.** An independent reading of the tests. None was seen to fail.

| Test | Race | Fix |
| --- | --- | --- |
| `test_the_program_hears_of_an_end_that_came_in_its_pass` | After the kill it went on to read `/proc` for processes that die with the victim | It reads first, and kills exactly one |
| `test_a_killed_task_does_not_decide_how_the_job_ended`, and `..._finished` | In its last minute the Slurm script exits if it sees a halt, which it looks for every 10 s. The launcher could then still be there at the test's end | They have an hour left, so the script waits for its task and gets the 137 |
| `test_a_launch_is_refused_for_this_users_mark_and_for_no_other` | `/proc/net/unix` is read in pieces, and can skip a row while other tests close sockets | It asks the socket for its name |
| `test_a_watch_by_addresses_ends_when_the_job_is_killed` | A stall of 2 s ended the watch before its first status | Its time-out is 15 s |
| `test_a_paused_agent_gets_no_deadline_at_a_stop` | After a stall of 2 s the status could lack the second agent | It waits for both |

**Cost.** The test of the watch takes 13 s longer.

## A second reading

| Test | Race | Fix |
| --- | --- | --- |
| Four in `tests/launcher/test_farewells.py` | A worker had to answer within 5 s, the grace that they are about | The agent's clock for that grace runs only where the program says so |
| `test_a_launcher_waits_for_an_agent_that_waits_for_its_program` | An agent had to give notice within 5 s | It has 15 s, the program takes 19, and the notices are counted |
| Two in `tests/faults/test_arrivals.py` | An agent was a fraction of a second older than the stop, and a heartbeat that took longer would make it look younger | It is 8 s older |
| `test_a_host_that_died_in_the_job_gives_a_state_only_by_its_step` | The ledger could name a checkpoint before that host had its copy | It waits for the copy |
| The stories of a lone survivor | Workers were killed in the order of their addresses in memory | They are killed by rank |
