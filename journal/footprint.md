# What a job needs: memory, disk and descriptors

Operators ask this first, and the manual had no answer. Its formulas were fitted to the runs below,
one each, under `samestep run` with three coordinators on a machine of 32 cores. Memory is the sum of
all processes' proportional sets, taken while rank 0 waited in its loop. So it leaves out the copy of
the state that a checkpoint or a replacement makes for a moment.

| Program | Machines, workers on each | Vector, keys | State | MiB in all | Descriptors: agent, worker |
| --- | --- | --- | --- | --- | --- |
| NumPy, with `part.buffer` | 1, 2 | 1 MiB, 1 | none | 208 | 49, 9 |
| | 1, 8 | 1 MiB, 1 | none | 268 | 85, 9 |
| | 1, 2 | 64 MiB, 1 | none | 394 | 50, 8 |
| | 1, 8 | 64 MiB, 1 | none | 828 | 86, 8 |
| | 1, 8 | 64 MiB, 1 | 64 MiB | 1,340 | 86, 8 |
| | 1, 2 | 256 MiB, 64 | none | 972 | 113, 134 |
| | 1, 8 | 256 MiB, 64 | none | 2,563 | 149, 134 |
| | 4, 2 | 64 MiB, 1 | none | 1,441 | 126, 8 |
| | 8, 1 | 64 MiB, 1 | none | 2,280 | 138, 8 |
| AdamW under `train` | 1, 2 | 4 MiB | 12 MiB | 477 | 51, 11 |
| | 1, 4 | 4 MiB | 12 MiB | 543 | 63, 11 |
| | 1, 2 | 128 MiB | 384 MiB | 1,302 | 66, 41 |
| | 1, 4 | 128 MiB | 384 MiB | 1,646 | 78, 41 |
| AdamW under `backward` | 1, 2 | 128 MiB | 384 MiB | 1,921 | 65, 38 |
| | 1, 4 | 128 MiB | 384 MiB | 3,354 | 77, 38 |

With W workers, one machine holds W + 1 vectors, and W + 2 when it has peers. Each worker holds the
state, except under `train`. A peer cost an agent 25 descriptors among 4 machines and 13 among 8. We
did not measure larger jobs.

Over some thousands of steps, a coordinator's folder grew by 119 bytes a step with 2 keys, by 1,155
with 101, and by 1,160 with 1,001.

## Checked again for 0.3.0

`experiments/footprint.py` repeats four of the rows, with programs of its own. It gave 219, 282, 843 and 1,852 MiB,
where the formulas give 210, 276, 906 and 1,718, so they hold within a tenth. With samestep imported before NumPy,
8 workers took 380 MiB for 282, since the template then leaves NumPy to each worker.

## After weights stopped moving

`experiments/footprint.py` now has eight jobs, run once each. With NumPy they gave 221, 293, 406 and 846 MiB, as before:
that program keeps only one element of its result. AdamW under `train` gave:

| Workers | 16 MiB of parameters | 128 MiB |
| --- | --- | --- |
| 2 | 826 MiB | 1,779 MiB |
| 4 | 1,293 MiB | 2,732 MiB |

That fits (2.2 W + 4) times the parameters, and 110 MiB for torch with 190 for each worker. Each worker now holds its own
weights, and imports by itself what its optimizer needs. The formula for `backward` was not measured again.
