# A stranger chose the name of a global, and a logger's name and level

**Found by** an independent test of the guard, on real processes.

**How it showed.** Their loop did `globals()["(loops)MARK"] = 1` or `getLogger("MARK").setLevel(10)`. A resume with no `--trust` exited 0, and had that global or logger.

**Cause.** The guard allowed both by a prefix.

**Fix.** `(loops)` must match exactly. With no seal, levels are restored only if the loop names a function that sets one, such as `setLevel`.
The logger must then exist, or have a name that the loop spells or a module has. Otherwise the resume exits 2.
For any other loop the levels are left out. To refuse them would stop each program whose pass imports a library that sets its own.

**Test.** The three tests of levels and `test_a_planted_change_is_refused_by_name`, in `tests/state/test_strangers_data.py`.

**Cost.** With another home and secret, a level that a library's call set in an earlier pass is not restored. A loop that calls `setLevel` needs `--trust` if a pass has made a logger with a computed name.
