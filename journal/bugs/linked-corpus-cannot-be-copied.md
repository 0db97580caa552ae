# A corpus that was named through a link could not be copied with its manifest

**Found by.** an independent test of suspected bugs in the interface and the connectors.

**How it showed.** After `cp -rL`, the manifest sought `../disk/web/a.txt`, though `web/a.txt` lay
beside it.

**Cause.** The manifest held only the links' targets.

**Fix.** It also holds the paths as they were named, and loading takes whichever place has the
files. A manifest in a store tries the named one first, since uploads follow links.

**Test.** `test_a_corpus_behind_links_can_be_copied`, in `tests/data/test_second_source.py`.

**Cost.** A manifest of an earlier release gets this only when it is indexed again, which keeps its
fingerprint.

**What else was tried or weighed.** Storing only the named path would break a job when a link such
as `latest` is pointed elsewhere.
