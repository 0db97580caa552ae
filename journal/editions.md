# Keeping each edition of the program

**Problem.** A trial added a filter to its script in place, and resumed. After that `replay` and `fork` of earlier steps exited 4, since they ran
the file on disk, and `verify` showed no sign of the edit. The ledger had each file's digest, and nobody had the file.

**Chosen.** A worker sends the files of `Start.code` with its `join`. Once the leader has accepted the program, its agent stores them in `programs/`
in the checkpoint folder, each under its digest, with a list of their paths. A rerun puts those that differ from the disk into the log of sources
that every launch already has. So workers run the old text at the old path, and nothing else in the launch knows of editions.

| Option | Why not |
| --- | --- |
| The files in the ledger | They would follow the job for free. But up to 4 MiB would travel in heartbeats, and source code would lie in every copy of a file that others may read |
| Unpacking an edition into a scratch folder | `__file__`, and so every path that a program derives from it, would change |
| All that the launch copies, with the modules that merely lie beside the script | That stores files which the job never runs, such as one with tokens. The ledger has no digest for them |
| Also the settings files read before `join` | Those hold credentials more often, and cannot be given to a program from a copy. `verify` lists their edits, and a replay names them |
| Writing at `join` | A resume that is refused, or a start in another job's folder, would write there |

None of these was built, so there are no figures.

**A wrong guess.** I first took it that step N needs only the program in force at N. But an edit proves itself only on the steps from the checkpoint
at which it took over. Once that is pruned, a replay begins earlier, where the edit may give other bits. So a rerun goes in legs: the earlier program
rebuilds that checkpoint, and the later one goes on from it, as in the job itself. The test has three editions, each wrong on the first steps of the one before.

**A bug on the way.** The first hook lay where a worker is given a state. Rank 0 of a new job is admitted without one, so a job of one worker kept nothing.

**Left out.** A module that is imported by a computed name only after `join` has no digest in `Start`, and is read from the disk. A package without
`__init__.py` must still have its folder.
