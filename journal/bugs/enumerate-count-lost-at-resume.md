# A count of `enumerate` was lost at a resume, and the job went on

**Found by.** An independent test of suspected bugs in the interface and the connectors.

**How it showed.** A rate that was halved every 70 passes ended at 0.00625 for 0.003125 after a stop
at step 253, with exit 0.

**Cause.** Named data was rebuilt only in a job's first minute. After that the loss was only logged.
Ranks that were replaced one after the other lost it too, with no word.

**Fix.** The job rebuilds the data or halts with code 2, unless it has `--recover lossy`. See
`../carried-data.md`, which also has the options that lost.

**Test.** `tests/interface/test_carried_data.py`, and the tests of what is needed in
`tests/state/test_carried.py`.

**Cost.** A long job with harmless data that cannot be shown to be so needs an option to resume, and
halts if it loses every worker. `../carried-data.md` has the count.
