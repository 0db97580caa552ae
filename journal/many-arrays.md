# A state of many arrays, and a checkpoint beside many rows

## Many arrays

**The problem.** A design review timed states of 2,000 and 20,000 arrays of 4 KiB. Ten times the arrays took up to 30 times as long.

The guess was a quadratic walk, and a profile showed none. There were two causes.

- Above 8 MiB, digests and copies went to four threads. With small arrays those only handed each other the interpreter's lock. An array under 256 KiB now stays on the calling thread.
- The garbage collector took 26 µs an array of a layout's 74 at 20,000, and 3 of 41 at 2,000. Of a restore it took 93 of 270, and 28 of 161. It is now paused during a walk of the state.

A layout also made a new view of each array's home, which an array that is still there no longer needs. The three changes were not timed apart.

Seconds, on two workers of a busy host, in three runs of each, alternately:

| | 2,000, before | 20,000, before | 2,000, now | 20,000, now |
| --- | --- | --- | --- | --- |
| To the first step | 3.0 to 4.2 | 14.4 to 19.3 | 2.2 to 2.5 | 10.9 to 11.7 |
| The next five | 0.73 to 0.88 | 23.2 to 26.3 | 0.53 to 0.65 | 5.6 to 6.0 |
| A named checkpoint | 0.72 to 0.91 | 10.0 to 10.3 | 0.59 to 0.65 | 5.7 to 7.2 |

So it is linear, at about 0.3 ms an array for a named checkpoint, which is still dear. Keeping a layout while no array moves was not built, since it would have to know that no object's `state_dict` has changed.

## A million rows

A checkpoint compares all of the program's data outside `state`. Beside a million dicts that never change, a named one took 9.6 s.

| Option | Outcome |
| --- | --- |
| Pause the garbage collector | 9.4 s, in one run. It is no gain, and was taken back |
| Compare a sample, or only the rows that the source names | Not built. It would lose a changed row |
| Digest by `marshal`, which runs in C | Not built. It does not tell which rows are one object, and a save must know that |
| Name the remedy | Chosen. Rank 0 says once, if a comparison takes over a second, which container is longest and how to mark it |

So the aim of one second is missed, unless the program marks its rows.
