# spawned-generators-need-a-seal

Open. **Found by** an independent test, on real processes.

**How it shows.** NumPy generators that were spawned from a list of seeds need `--trust` with a new home and secret.

**Cause,** from reading. They share that list, and the guard refuses a repeated node. 0.5.0 resumed them.

**No fix was finished, and it has no test.** It was found just before the release.
