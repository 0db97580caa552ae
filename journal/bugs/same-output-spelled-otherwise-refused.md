# A resume was refused for another spelling of its output

**Found by** an independent test of the fixes to carried data. No release had it.

**How it showed, and the cause.** After `--out o`, a resume with `--out $PWD/o` exited 2 at its next save, since [the settings were compared as texts](cached-path-restored-beside-another-output.md).

**Fix.** Two settings that lead to one folder are the same.

**Test.** `tests/state/test_made_texts.py`.
