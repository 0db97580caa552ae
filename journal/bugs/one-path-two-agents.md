# Two agents with one address and one path count as one

This bug is open. It was found by an independent test of the ledger, recovery and resizes.

You can hit it if you run several agents on one host in containers that share its network and use
the same `--dir`.

## How it showed

No fault. Two agents run in containers on one host's network. Each has a volume of its own, mounted
at the same path, as `--dir`.

Expected: the job runs, or an agent is refused with the reason.

Seen: the job waits for ever for `1 more of 2 machines`, while both agents send heartbeats. Nothing
is logged.

## The cause

`Machine.home` is the host's address and the folder's path. `Roster.hear` takes a second agent with
that home for the first one's successor, so each heartbeat makes the leader forget the other agent.

## The test

`test_two_agents_may_have_their_folders_at_one_path` in `tests/open/test_core.py`.
