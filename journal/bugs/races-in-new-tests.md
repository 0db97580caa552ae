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

**What is left.** Several tests in `tests/launcher/test_farewells.py` need a worker or an agent to answer within
5 s, the grace that they are about.
