# An argument or a path that is not UTF-8 crashed the job

**Found by** an independent test of the Python interface.

**How it showed.** With such an argument or script, `join` raised `UnicodeEncodeError` three times. In such a
folder, `samestep run` crashed at once.

**Cause.** Python gives a stray byte as a lone surrogate, which neither MessagePack nor JSON holds. The
command, the folders and the manifest's path go into the ledger, into messages and into `run.json`.

**Fix.** `core/os_text.py` spells each such byte out behind a NUL, and back where the path is used. No path or
argument has a NUL, so what earlier versions stored means the same. Any other text in a message, such as an error
that names a file, is spelled out in the same way.

**Test.** `tests/interface/test_stray_bytes.py`.

**Cost.** `status --json` shows such a path in its stored form.

**Other ways.** Replacing the bytes would keep `replay` from running the same command. Storing bytes would change the ledger's format.
