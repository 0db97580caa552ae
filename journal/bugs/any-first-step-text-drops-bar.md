# Any name with `first_step` in it resets a bar's count at a resume

**Found by** an independent test of the last fixes to carried data. 0.5.0 resets that count too.

**How it shows.** A file has `logging_first_step`, and its loop reads `bar.n`. After a resume that begins at 0, and the job exits 0.

**Cause.** `state/outside/parts/held.py` looked for that text anywhere in the file.

**Fix.** That of [`bars-count-beside-first-step`](bars-count-beside-first-step.md).

**Test.** `test_a_bar_is_restored_beside_another_use_of_the_first_step`.
