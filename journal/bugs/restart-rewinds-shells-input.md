# Plain `python` rewound the shell's input

**Found by.** An independent test of the day's fixes against the last release. It was in no release.

**How it showed.** `while read seed; do python train.py $seed; done < seeds.txt` ran the first line's
job for ever.

**Cause.** Before its second start, Python put its input back to offset 0. The shell shares that
offset, which had not been 0 when Python began.

**Fix.** One rule, `restart._is_harmless`: a script that has done more than import libraries starts
again only if the second start would get what the first got. Nothing is rewound or killed to make it
so. An input that is not at its start may have been read, so it forbids the second start. Going back
to the offset at `import samestep` was rejected, since the script may have read before that.

**Test.** `test_the_shells_place_in_its_input_is_kept`, in `tests/worker/test_second_start.py`.

**Cost.** Such a script keeps Python's own hash seed, and all threads until `join`. It is told so.
