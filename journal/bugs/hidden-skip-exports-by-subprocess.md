# A rerun's subprocess writes first weights over an export (fixed in part)

**Found by** listing what the fix of [`hidden-skip-overwrites-export`](hidden-skip-overwrites-export.md) had left.

**How it shows.** A rerun skips its loop in a way that no source shows, and exports by `os.system`. It exits 2, but the export now has the first weights.

**Cause.** A worker kept only the files that it saw itself about to replace.

**Fix.** Before a subprocess starts, the worker also copies the files that its command names. Those that have changed when the wait for it ends are put back like the others.

**Test.** The ways "by a shell" and "by a subprocess" in `tests/interface/test_former_files.py`.

**Cost.** A copy of each such file until the loop begins. One that is larger than four states plus 16 MiB is taken for a corpus, and is not copied.

**What is left.** A file that the command does not name, which is an expected failure in `tests/open/test_skipping_reruns.py`. For an upload [no fix is possible](../skipping-the-loop.md#why-some-skips-can-be-refused-only-afterwards).

| Option, not built | Why not |
| --- | --- |
| Keep all of a folder that the command names | `du runs` would have another job's new files put back |
| Preload the hook for `open` into subprocesses | `sbatch` and containers would hand it to systems that cannot load it |
