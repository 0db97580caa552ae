# A job's id, options and program in the ledger

## The problem

The leader took the options of the newest agent, so one stray agent shrank a running job and changed
its result. Other arguments or an edited script resumed in silence. `folders.md` and `one-program.md`
cover the folders and the files. This is the ledger's side.

## The id

A random number in a new first entry would leave released ledgers without one. The id is a digest of
the first view instead, whose agents' ids are random already. Every old ledger has one, and a fork
derives its own.

## Whose options

Each view records the options. The difficulty is telling a resume with new options from a stray
agent, since a job that was killed outright has no halt between the two runs.

| Rule | Outcome |
| --- | --- |
| Options change only after a halt | A killed job could never resume on fewer machines |
| Ignore agents that were alive together with a member | Dead members look alive for a time-out, so a quick resume would wait for ever |
| Compare an agent's age with the last commit's time | It would depend on clocks |
| The ledger's hold while a member lives. Otherwise the most common among agents that have never seen the job move | Kept |

## Which program

Workers used to be admitted when a digest of `join`'s arguments matched. Ranks import different
modules, so files cannot be compared by one digest. The leader now compares the members' programs
once in each view, over the files that both have, and then admits. Arguments may differ between
machines, since people pass each its own paths. The proofs cover what that could change.
