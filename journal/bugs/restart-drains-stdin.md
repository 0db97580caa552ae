# Plain `python` started again with its input used up

**Found by.** An independent test of the fixes to the loop's end and the program's files. It was in
no release.

**How it showed.** `python train.py < settings.txt` found nothing to read in its second start, and
trained with the defaults.

**Cause.** Only a pipe was guarded, and only when the second start came at `join`.

**Fix.** With a pipe or socket, as the input or among the arguments, or an input file that is not at
its start, Python is started again only if the script has so far run nothing but imports of installed libraries.

Rewinding the file was tried first, and failed: see restart-rewinds-shells-input.md.

**Test.** `test_plain_python_never_starts_again_with_its_input_gone`, in
`tests/worker/test_as_launched.py`.

**Cost.** Otherwise such a script keeps Python's own hash seed, and all threads until `join`.
