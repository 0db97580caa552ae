# Editions failed away from the directory in which they ran, and the notice left files out

**Found by** a trial on real processes. Each has a test in `tests/postmortem/test_editions.py`, which failed first. None gave other bits in silence.

| Seen | Cause | Fix |
| --- | --- | --- |
| With a directory for each host, some hosts' folders replayed the edited files, and exited 4 | A list was named by its host's directory, and the ledger has only one host's | Paths inside the directory are stored relative to it. Any list with the ledger's digests serves, and the exact one comes first |
| After a project had moved and been edited, later steps exited 2 once the edit's checkpoint was pruned | The earlier leg needed the former directory | That leg is left out, as when its copy is missing |
| With a link at the former path, the replay announced the job's own copy and ran the edited file | Workers come to files by the resolved path | Both spellings are given to them |
| Stored files past the fifth ran unnamed | The notice was cut | It names all, and where they come from |
| A stored path could erase the notice on a terminal | It was printed raw | One that is not printable is escaped |

**Not chosen.** Running the steps from before a move in the job's latest directory. That guesses where their data and settings are. The refusal now says to make a link.

**Left as it is.** The notice comes before stored code runs, but nothing waits for consent. A downloaded folder belongs to its user, so its owner cannot tell it from one of their own.

**What held.** Kills in the step function and the pass at each change of slots, with groups, `gather`, `evaluate`, `prepare`, a batch schedule, BatchNorm, sharding with and without
`round_sums`, and a pool. So did resumes that edit past stages, runs of 0.4.0 given a schedule, forks of forks and `--recover origin`.
