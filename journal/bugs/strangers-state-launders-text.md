# strangers-state-launders-text

Open. **Found by** an independent test, on real processes.

**How it shows.** A stranger's text can become a key or an item outside `state`, by way of an entry that they have added to `state`.

**Cause,** from reading. The allowed keys come from the state as it was restored.

**No fix was finished, and it has no test.** It was found just before the release.
