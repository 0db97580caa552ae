# A run is an entry in the ledger

## Problem

Nine open bugs had one cause. The ledger recorded how a run ended, but not that one began, so the code guessed:

| Question | The guess | Where it erred |
| --- | --- | --- |
| Does this agent mean to resume the job? | Its age against the halt's | [A late spare](bugs/30-late-spare-resumes-a-stopped-job.md), [an early stop](bugs/stop-misses-resuming-job.md), [`status`](bugs/shared-status-shows-old-halt.md) |
| Is this `--machines` a new size, or a request to grow? | The last run's options | [A late machine changed the bits](bugs/resume-after-shrink-grows-late.md) |
| Do two hosts have the same folder? | Equal paths | [A missing mount](bugs/first-start-without-share.md) |
| Is this the job, or a copy? Is this ledger the latest? | Former paths, and a final stop | [A backup](bugs/copy-follows-original-again.md), [a dropped host](bugs/stopped-host-cannot-know.md) |
| Is the job still there? | A connected socket | [Two](bugs/one-cut-link-strands-launch.md) [waits](bugs/cut-off-worker-host-stays.md) |

In several, the right and the wrong case are equal to the byte, so no better guess exists. The bug files list the guesses that were tried.

## What was built

- `Run(number, machines, workers, shared, token)` opens a run, and a `Halt` ends it. Only a request appends one, and the request names the number. So 64 launchers open one run, and a delayed request opens none.
- An agent has one number for life. `samestep stop` is an entry too, and names its run.
- The leader writes the token to the shared folder before it appends the entry. The first view holds only agents that have read it back, and the leader saves nothing in a folder that has lost it.
- A start that may lack commits exits 2, and prints `samestep adopt --dir DIR`. That leaves a mark beside the ledger, which names the job and its steps, and so lapses with the next commit. A launcher also removes it once a leader has answered.
- A host that hears no leader for ten minutes exits 69. A leader that is busy with the shared folder counts as heard.

## Options

Those that were not kept were weighed on paper, unless the row says otherwise.

| Choice | Kept | Not kept, and why |
| --- | --- | --- |
| What ends a run | A halt alone | A new number at each start: one restarted host could not tell a crash of all from its own, and would depose the others |
| The first run's entry | Just before the first view | At the request: the ledger would no longer be empty, and could not take up a shared history after a mistaken start |
| Whom a launcher asks | Its own coordinators | Any leader: a host that is late for a stopped run would have the next opened by coordinators that are about to leave |
| SIGTERM | Repeated, and not recorded | An entry: a job that is killed as it stops would stop again at its requeue |
| The token's file | A new name for each token | One file that is rewritten: a file server's client may show the old content |
| After a crash of all | A new token, with the same number | The old token: the folder may have been copied with it meanwhile |
| A host lacks the token | The run ends if it has not begun. Later that host leaves | A majority decides: nobody knows which folder is the share |
| A newcomer's folder hangs | After 2 s it takes part, and its writes wait for the token | It waits for the token. That was built first, and broke the promise that a hung disk stops no step: two tests of `tests/coordinator/test_disk_errors.py` failed |
| A refused resume | Its token is removed, and the shared history is untouched | Its entry is shared at once: a mistaken start would change the folder |
| A new shared folder, with the former ahead | Refuse | Take up the former's steps unless paths show a copy, which is what failed |

## What was not deleted

The plan was to delete about 1,000 lines and add 300. That guess was wrong, and the source grew. `HaltWatch`, `coordinator/halt_note.py`, the agents' ages,
both checks of mounts by path, and the taking up of a former folder are gone. These stay, since each answers a question that a run's number does not:

| Module | Why |
| --- | --- |
| `protocol/consensus/heritage.py`, `launcher/handover.py` | They find out that a start has a minority of the ledgers, before an election changes any. `adopt` only answers their refusal. Their exceptions for a stop and for a deleted note are gone |
| `launcher/outdated.py` | A refused resume leaves entries that the shared history never gets. Without it, a requeue that returns to such a host would need a person |
| `launcher/missed_end.py` | It lets a cut-off host exit with the job's code, and keeps `load_state` from giving that host's older state |
| 34 lines of `launcher/mounts.py` | They refuse a bare folder before a coordinator has made files in the way of the mount |

Whether a `--dir` with no `--checkpoint-dir` is a copy is still judged by its path and inode. That test can only refuse, and asks the user to name the folder.

## Cost

Agents that are started by hand need `samestep resume` after a halt. Shrinking a stopped job to a minority of its ledgers needs `adopt`, unless it has a shared folder.
A missing mount is reported after 65 s, since a file server's client may remember for a minute that a folder did not exist. An outage of over ten minutes needs a new launch.

Reading the token takes a round trip and a read. A machine with the only checkpoint could thus call in time and be counted too late, as a story of the simulator showed. So a first call now renews that wait.

**What no rule can refuse.** Without a shared folder, a majority of the ledgers of earlier coordinators is a whole copy of the job as it then was.

## Evidence

The simulator's referee requires that no run opens unasked or twice, and that every agent in a view has the run's number and has found its token. Two planted faults
check that: "a heartbeat of any run counts", and "a view before the token is read". `tests/simulation/test_run_stories.py` has the stories,
`tests/launcher/test_adopt.py` the refusals, and the rule `runs` of `tests/promises` checks from outside that an ended run stays ended.
A seed of `metrics` showed that a follower which a new leader had yet to hear passed for having a new token. The view now waits until it is heard or lost.
The outside case for [a waiting agent](bugs/waiting-agent-ignores-new-leader.md) resumes a stopped job by starting an agent, so its control no longer runs.
`test_a_waiting_agent_follows_coordinators_that_took_up_the_history` is the same story, with `resume`.
Missing mounts are tested with two local folders at one path, and not on a file server.
