# A resume after a shrink begins at the smaller size if a machine is late (open)

**Found by** the simulator, in seed 42065225 of `job`. It has not been shown on real processes.

**How it shows.** A job of three machines with no `slots` was resized to two, and stopped. The resume asked for three, and one came two seconds
late. The job began with two, and then grew. That run was only replaying, but new steps would have had their bits from the time of the arrival.

**Cause.** A stop ends a resize, so the resume's `--machines` is a request to grow. `Roster._enough_to_recover` lets such a request be met later
if the options are those of the last run.

**Not fixed, and no fix was tried.** To wait for all three would hold up a resume whose third machine was given up for good, which runs today.
`samestep steps` shows at which step the size changed.

**Test.** That seed is an expected failure in `tests/open/test_remainders.py`.
