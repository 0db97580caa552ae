# A short outage of the evaluation's folder ended the job

**Found by.** an independent test of suspected bugs in the interface and the connectors.

**How it showed.** With the held-out folder missing for 10 s at the third evaluation, the job exited
1.

**Cause.** Patience with a missing file belonged to one reader, and each evaluation and each new
worker made a new reader.

**Fix.** It belongs to the job. Once a step is committed, every read of that worker waits for a
missing file, including that of an evaluation's manifest.

**Test.** `test_an_evaluation_waits_for_its_folder`, in `tests/interface/test_reading.py`.

**Cost.** A wrong path that is first used after step 0, or a corpus that moved before a resume, is
logged at once but ends the worker only after 15 s. A new worker still has no patience for a missing
training manifest, which it loads before it knows the job.
