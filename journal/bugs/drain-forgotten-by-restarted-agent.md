# drain-forgotten-by-restarted-agent

Open. **Found by** an independent test, on real processes.

**How it shows.** `drain` exits 0 while the machine trains on, if its agent is killed during the hand-over.

**Cause,** from reading. Only the agent holds the notice. The launcher restarts it, and `drain` takes a vanished id for a departure.

**No fix was finished, and it has no test.** It was found just before the release.
