# A run without faults repeats two kinds of call (open)

**Found by** reading the manual against the promise that such a run repeats no call.

**How it shows.** Under plain `python`, the lines before `import samestep` run twice. And the slots run twice in the step in which a
quantization observer first gets its shape. Neither changes a bit.

**Cause.** Python's hash seed can be set only at its start, so the interpreter is started again. And every slot must begin from the
shapes that slot 0 gives its observers, which are known only once that slot has run.

**Not fixed.** Each repeat is the price of a right answer: without the first, plain `python` gave other bits (`19-plain-python-other-bits`).

**Tests.** Expected failures in `tests/open/test_waits.py` and `tests/open/test_repeats.py`.
