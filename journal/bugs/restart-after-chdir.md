# Plain `python` started again in another folder

**Found by.** An independent test of the day's fixes against the last release. It was in no release.

**How it showed.** After an `os.chdir` before `import samestep`, `python -m pkg.train` did not find
`pkg`, `python /abs/train.py` changed folder twice, and `python src/train.py` silently kept its own
hash seed.

**Cause.** The folder at `import samestep` was taken for the one in which Python began.

**Fix.** For a relative script, `__main__.__file__` gives the first folder, and the second start is
there. Otherwise there is a second start only if the folder has not changed: `$PWD` names it, or no
own file that is loaded has the word `chdir`; and under `-m` it is in `sys.path`. Going back to `$PWD`
was rejected, since a parent that is no shell leaves it stale.

**Test.** `test_a_change_of_folder_is_made_once` and
`test_a_script_whose_first_folder_is_known_has_a_workers_hash_seed`, in
`tests/worker/test_second_start.py`.

**Cost.** The other scripts keep Python's own hash seed, and are told so. If an installed library
changes the folder of a script that has an absolute path, before `import samestep`, it still does so twice.
