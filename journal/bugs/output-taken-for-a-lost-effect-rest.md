# A best score from an unlisted library refuses a resume

**Open.** An independent test of carried data found it.

**How it shows.** A carried counter decides when `scores.corpus_bleu()` is called, and the result goes into `best`. A long job exits 2 at its resume, and names the call.

**Cause.** An unknown library's call passes only if its result ends in output.

**Why it stays.** The source does not tell this call from `if not x: x = [c.srand(7)]`, whose effect is lost. Passing it would trade a refusal for a wrong model, so no fix was tried. Put the call in a function with `samestep_scratch = True`.
