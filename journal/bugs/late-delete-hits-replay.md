# A late delete hit a checkpoint that a replay had written again

**What happened.** An agent was paused while it pruned step 1 from a shared folder. A replay with `--until 1` saved that step
again, under the same names, and the ledger recorded it. The agent woke and deleted its blocks.

**Cause.** A file's name had its step and its bytes, and a replay repeats both.

| Option | Outcome |
| --- | --- |
| Ask the leader again just before deleting | The pause can come after the answer. The first test only held back the order, and passed on the old code: the agent then saw the new listing, and spared its blocks |
| Count no such checkpoint until every order is answered | A paused agent may never answer |
| Rename, look, and rename back | An object store has no rename |
| Put the view's number in every name | A ledger that takes up a shared history can use a number again, and all names would change |
| **Put the ledger's length in the names that a replay writes** | Kept |

An order carries the number of entries that every copy of the history has, and spares that *edition* and later ones. It now also waits
until every copy has the step's commit, so that no later ledger takes the step for new. A replay used to mend a damaged file by writing
over it, so a writer now removes the earlier editions of what it has made durable.

**Test.** `tests/simulation/test_late_delete_stories.py` deletes again, after the replay, every name that was ever deleted, and then
carries out every order again. It failed before the fix, and fails with the edition planted away.
