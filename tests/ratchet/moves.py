"""The only verdicts that may differ from the record, other than those of mended bugs.

Each reason has its programs, as the ratchet's failure prints them, with spaces between.
"""

# Right in 0.6.0, and now refused by name. The changelog has each reason, with its upgrade step.
BREAKS = {
    "One worker cannot grow if it carries a word with a 0": "0375b39028",
}

# Refused in 0.6.0, and now saved. A test must resume each, to the values of the unbroken run.
GAINS = {}
