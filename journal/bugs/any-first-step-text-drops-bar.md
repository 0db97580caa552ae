# Any name with `first_step` in it resets a bar's count at a resume (open)

**Found by** an independent test of the last fixes to carried data. 0.5.0 resets that count too.

**How it shows.** A file has `logging_first_step`, and its loop reads `bar.n`. After a resume that begins at 0, and the job exits 0.

**Cause.** `state/outside/parts/held.py` looks for that text anywhere in the file.

No fix was tried. Matching only the attribute should narrow it to `bars-count-beside-first-step`, whose expected failure is the nearest test.
