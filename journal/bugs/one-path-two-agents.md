# Two agents with one address and one path counted as one

**Found by** an independent test of the ledger, recovery and resizes.

**How it showed.** Two agents ran in containers on one host's network. Each had a volume of its own, mounted at the same `--dir`. The job waited for ever for `1 more of 2 machines`.

**Cause.** An agent's home was its host's address and its folder's path. The leader takes a second agent with that home for the first one's successor, so each heartbeat made it forget the other.

**Fix.** An agent holds its home's name as an abstract Unix socket, which has the same reach as the address. If the name is held, it takes `HOST#2:FOLDER`, and so on.

The folder's inode would also have told them apart. But an agent whose folder was wiped would then no longer count as a successor, and its replacement would wait for a time-out.

**Test.** `test_two_agents_may_have_their_folders_at_one_path`.

**Cost.** One descriptor. Such agents may swap homes if they restart together, which changes only their ranks.
