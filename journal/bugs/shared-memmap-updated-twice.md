# Two workers updated one mapped file twice

**Found by** an independent test of the Python interface.

**How it showed.** `state` held `np.load(path, mmap_mode="r+")`. Two workers ended with a sum of about
970,000 in place of 499,500, and exit 0.

**Cause.** Both wrote to the same pages, and the comparison of their states read those pages too.

**Fix.** `state/mapped_files.py` finds the arrays and tensors that lie in a writable, shared mapping of a
named file when the loop begins. Each worker locks a byte far past that file's end. If such an array has
changed while another worker holds that lock, the job exits 2 and names it. That is checked after the first pass,
before every snapshot, and now and then in between.

**Test.** `tests/state/test_mapped_files.py`.

**Cost.** One more digest of such an array at each check. A program that takes an exclusive `lockf` on the whole
of that file would wait for ever. A file that the loop itself maps is not looked at.

**Other ways.** Refusing mode `r+` at `join` would stop correct programs: it is `np.memmap`'s default, and
is fine for a table that is only read, for one worker, and for a file of each rank's own. Mapping it again
privately would leave the file unwritten in silence.
