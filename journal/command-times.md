# The commands on a long job

A usual job has 120,000 steps of 26,667 records. `experiments/command_times.py` makes the history of
such a job, and one of ten times the length, and times each command on it. These are single runs on a
busy machine with 32 cores, so they give CPU seconds, of all of a command's processes, and peak MiB.

| Command | 120,000 steps | 1.2 million, before | 1.2 million, now |
| --- | --- | --- | --- |
| `status`, of a stopped job | 1.6 s, 58 | 8.8 s, 58 | Unchanged |
| `metrics`, the same | 1.2 s, 59 | 7.2 s, 58 | Unchanged |
| `steps` | 2.4 s, 121 | 33 s, 1,644 | 20 s, 721 |
| `show --step` | 1.5 s, 85 | 15 s, 1,327 | 11 s, 225 |
| `show --record` | 1.8 s, 72 | 20 s, 1,323 | 11 s, 210 |
| `verify` | 3.9 s, 129 | 37 s, 1,958 | 32 s, 789 |
| `timeline` | 3.3 s, 72 | 37 s, 1,312 | 29 s, 212 |
| `diff` | 3.0 s, 97 | 29 s, 2,773 | 23 s, 477 |
| `fork` | 1.7 s, 112 | 29 s, 1,635 | 14 s, 526 |
| `replay` | 6.5 s, 111 | 45 s, 1,654 | 37 s, 533 |
| A resume, by the clock | 4.8 s, 86 | 16 s, 324 | Unchanged |
| A resume from the shared folder alone, by the clock | 8.2 s, 84 | 41 s, 330 | Unchanged |

`index` took 8.2 s and 129 MiB for 48,000 small files of lines, and 120 s and 785 MiB for 480,000. Its CPU
time went from 12 to 131 s.

## The worst gap

No command's time grows much faster than the job. The worst was memory: the post-mortem commands held every entry
decoded, at 1.1 KB a step, and `diff` held two ledgers. They now keep the stored bytes and decode an entry at each
use, which takes about a microsecond. That is quicker too, which we put down to the garbage collector, since it no longer
walks millions of objects.

Two other things went with it. Finding the view of a step copied the list of all earlier entries, and now
searches only the views. And `fork` worked out the parent's history three times, and now does so once.

## What is left

Every command still reads the whole ledger twice, to check it and to use it, and applies each entry. A stored summary
of the history would make `status` and a resume quick at any length. It would be a new stored format, for 7 s
on a job of ten epochs, so we left it.
