# Plain `python` killed the reader of its own output

**Found by.** An independent test of the day's fixes against the last release. It was in no release.

**How it showed.** A script that sent its descriptors 1 and 2 through `tee` died of a broken pipe,
with no message.

**Cause.** The children were killed before the second start, but `execve` kept the descriptors. A
thread that read them was lost in the same way.

**Fix.** By the rule of restart-rewinds-shells-input.md, a script is not started again if it has a
child, or holds the other end of its output. The killing is gone. Putting back the descriptors of
`import samestep` was rejected, since they may have been redirected by then.

**Test.** `test_output_that_the_script_captures_keeps_its_reader`, in
`tests/worker/test_second_start.py`.

**Cost.** Such a script keeps Python's own hash seed, and is told so. A child that the shell made, as
for `> >(tee log)`, counts too, unless the script calls `join` itself and has only imported libraries.
