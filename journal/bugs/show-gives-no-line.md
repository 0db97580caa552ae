# The runbook said that `show --step` gives each record's line

**Found by** an independent test of the manual.

**How it showed.** A reader took `index` for the line, and looked at another record.

**Cause.** The runbook contradicted the page on debugging, which was right: `show` gives an index and a byte offset.

**Fix.** Only the page changed. It says what `index` is, and gives a command that prints the record from its offset.
An index holds no line numbers, so `show` would have to read each file up to each record, which for one step can be most of a corpus.

**Test.** None, since no code changed.
