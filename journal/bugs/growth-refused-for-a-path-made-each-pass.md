# growth-refused-for-a-path-made-each-pass

Open. **Found by** an independent test, on real processes.

**How it shows.** A long job or a fork cannot grow if each pass makes its rank's path behind a flag, and keeps it in an attribute.

**Cause,** from reading. 22605db3 takes such an `if` for one that holds once. It stays, since a new rank used to write to rank 0's path.

**No fix was finished, and it has no test.** It was found just before the release.
