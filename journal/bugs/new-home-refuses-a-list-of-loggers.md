# A new home refuses the levels of listed loggers (open)

**Found by** an independent test of recent fixes, on real processes. 0.5.0 resumes. It came with [the fix of a stranger's loggers](strangers-names-of-globals-and-loggers.md).

**How it shows.** A pass has `for name in NOISY: logging.getLogger(name).setLevel(40)`, and `NOISY` is made before the loop. A resume with another home and secret exits 2. If the pass calls `quiet`, which is `log.setLevel`, the level is left out with no word, and a state that uses it exits 4. One secret, the same home or `--trust` avoids it.

**Cause.** `unsealed.py` counts only the loop's own literals and names.

**No fix was tried.** It was found just before the release, and a looser guard could let a stranger's data in. The expected failure has the first form.

**Test.** An expected failure in `tests/open/test_unsealed_data.py`.
