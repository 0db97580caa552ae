# The second bug round

## Where it stands

Of the 178 known cases, 170 held in one run of all at 08226ef7. Since then, three more have held in single runs: `late-import-differs-between-machines-rest`, `own-export-taken-for-edit-rest`, and `pool-waits-for-a-keeper`, the last by a named halt after a bounded wait.
Two were skipped for want of their Python or release. Of the 327 cases of earlier rounds, 321 held at 9f16e6aa, before most of the fixes. Neither set has run whole since.

| Open case | Class | Tried |
| --- | --- | --- |
| [lost-pass-counts-as-replayed-rest](bugs/lost-pass-counts-as-replayed-rest.md) | lost | Three designs failed. Its file argues that none is possible |
| [07-lone-survivor-drift-rest](bugs/07-lone-survivor-drift-rest.md) | wrong | A replay at every loss failed 44 tests. A narrower fix is left to try |

Some cases hold by a named refusal, as their files say. Two of the tools' are mended in the manual alone.
`python-3.14-refuses-enumerate` is mended, but its check cannot pass: it compares with an unquoted `[[ == ]]`, so the brackets around the weights are a pattern.

[The README](../README.md#known-issues) and [the rarer issues](../docs/known-issues.md) list the rest. Those that end in no name have no expected failure yet.

The first two sets of fixes landed together at f6679510, which passed CI. A whole CI of the third, at 8b9ffb7b, had 9,686 passed in its main stage, and six failures in all:

| Failure | Cause | Change |
| --- | --- | --- |
| A new first host exited 75 | A regression of the late seat's fix | Mended |
| `load_state` made the ledger's index an input | A regression of the read-only index | Mended |
| `stop` asked for a secret | Its launch had dropped that from the note, but still held the folder | Mended, with no test of its own |
| A slow transfer looked idle | Probably the kernel's dump passed over a socket. That was not shown | The dump is made twice |
| Tasks outlived the Slurm script in a new test | Its stand-in does not end them | The test does |
| Ten slots for eight on each machine | By the count, an audited step | The test allows one audit on each worker. It has had no second reader |

With the newest libraries that pip resolved, among them torch 2.14.1, 352 tests of PyTorch, the Trainer and a silent store passed. No whole CI has run on them, and torch 2.16 is out.

## At 0.6.0

The rest of this page is as of 164f008c. The known issues list what is open, and each bug's file says whether a fix was tried. Many were not.

- **Independent tests of 164f008c:** about 50 clusters with nearly 900 faults lost no commit and changed no bit. 18 promises held, 40 held in part, 3 were broken, and the record does not bear on 68. Of 46 scripts, 32 were right, 4 refused and 10 silently wrong. Five releases resumed to their digests, also with kills. The tutorial ran from a wheel and a git URL at 2c3242b8.
- **Cases:** 318 of the 327 earlier ones held at 164f008c. Six were skipped, two could not be set up, and [one failed](bugs/restart-hangs-on-shared-disk.md). Neither set ran on the final code.
- **CI with the newest libraries** that the Makefile allows, at 12f045dc: 9,876 passed in the main stage. `test_a_table_that_is_only_read_is_not_carried` failed, and was not traced. It passes alone with the pinned ones.
- **No independent test:** the last fixes of pools, audits, forks, older reruns and hung mounts. Those of loggers, evaluations, tars and torch 2.4 had almost none. The changed tests of stalls, the late rank, `lasting` and a fork's later step had no second reader.
- **Costs, from single runs:** 12 steps beside 100 Polars tables of 8 MB take 4.2 s of CPU for 0.16 s, and twice the memory. Beside 200,000 XML elements, 2.2 s for 0.6 s. A logger's subclass that reads 50,000 rows adds 0.13 s to a log. Indexing 300 tars takes 5.7 s for 4.4 s. The main job was last timed at 08226ef7.
- **Those checkers on the final source,** beside CI: 3 of 12 runs with faults failed, and were not traced. 24 of 26 upgrades passed. Two sharded ones failed at `diff`, probably since it now refuses the pieces of 0.5.0.
- **Not done:** the slow copy's cause, two seeds of E7, the [six waits](waits.md), and a run on a GPU, which refused two more starts.
- **Leads:** a logger's subclass may lose a row at a kill; optax's `MultiSteps` with an EMA failed a self-test once; a pool's last host exited 69 after staggered SIGTERMs once; 12 steps beside 50,000 nested dicts took 31 s; a timing in a dict or equal `lil_matrix` values refuse a shrink; a pass's forward hook and one kill exit 4; a finished job that reads `loss` after its loop exits 1 at a rerun.

## Independent tests

| Part | Code | Finds | What held |
| --- | --- | --- | --- |
| Core, clients and tools | 0.5.0 | 6 | Seven short runs, and three JAX programs |
| Core, with a checker | The first fixes | 8 | 20 jobs of 300 steps under faults, about 78,000 rows, against NumPy. Three were begun by 0.5.0 |
| 30 new scripts | The first fixes | 8 | 24 were right through a fork, a kill, a growth and a long resume, 4 were refused by name, and 2 were silently wrong. Those two are mended, and the 30 were not run again |
| Trainer and records | The first fixes | 12 | 14 comparisons with the stock Trainer, and 19 resumes, kills and resizes |
| Security, and a pool's exports | Their fixes | 8 | Four finds got past the new rule. All eight are mended, and no independent test has tried again |
| Checkpoints and commands | Their fixes | 4 | Nine runs with drains and shrinks, and five upgrades |
| State and Trainer | Their fixes | 3 | 24 resumed programs, and 11 comparisons of Trainers |
| Elections, seats and pools, with a checker | 4e778c9a and ed1fec39 | 1 | 11 jobs of 300 steps with about 130 faults, against NumPy. The record bears on about 45 promises, some in part, and so not on every one |
| Core, with a checker of every promise | cc8cfcd5 | 3 | 22 runs with 359 faults, 83,793 records and 10,819 answers. 60 promises held, 6 were broken, and the record does not bear on 63 |
| 31 new scripts | cc8cfcd5 | 8 | Two crashed. Of the rest, 29 were right through kills, 21 through a long resume, 25 through a resize and 18 through a fork. One was silently wrong, one exited 4, and the others were refused by name |
| Operator's tools, upgrades and guards | cc8cfcd5 | 10 | 34 programs and four clusters of 0.5.0 kept their digests, and so did runs of the four earlier releases, with a kill |
| Exports, records and security | a25307ca | 6 | 21 resumed programs, three drains and the commands on a store |
| Seats and identity | Their second fixes | 5 | Three storms with 60 faults, and two upgrades with 12 launches |
| Carried data and the Trainer | Their second fixes | 5 | 50 of 55 runs of those scripts, and 12 of Accelerate's barriers. The Trainer's fixes met no fault |
| Pools, audits and exports | 17b6e1f4 | 6 | A real pool turned away a hanging machine, six programs that change one rank's state were stopped, and two flips were ridden out |
| Core, with that checker, and the last fixes | 1841f054 | 2 | Nine runs with 135 faults and 29,016 rows had no wrong bit. The record bears on 57 of the 129 promises. A Trainer was right through two kills, a resume and two resizes |
| Core, with a checker of every promise | f6679510 | 2 | Two sharded clusters with 25 faults. 56 promises held, 4 were broken, and the record does not bear on 69 |
| 19 new scripts | f6679510 | 10 | 13 of 14 equalled their plain twins, and 15 of 17 were right through kills |
| Tools, stores and the guard | f6679510 | 3 | A pool on S3 with 15 faults, and about 75 commands |
| Carried data and reruns | cc2f0322 | 10 | 62 of 66 runs of ordinary scripts |
| Seats, pools and stores | cc2f0322 | 3 | Five storms with 84 faults, and 91 reads of a ledger through 21 kills |
| Audits and keepers | 7a8effd2 | 4 | Six cases of outvoting, and one storm. A second failed its checker, perhaps through the harness |
| Changed tests, and the last fixes | 8b9ffb7b | 6 | Single runs of five fixes |

In the third set of fixes, about 19 of the last four rows' 23 finds were regressions. Before it, about forty of the finds were caused by the round's own fixes. The commonest cause was a fix that guessed from the source which data to leave out or to put back.
Five of the second fixes were taken back: a pool's rebuild, the audit of a replayed step, a late host's exit, the rule for refilled copies, and a bar's count beside `job.first_step`.

**Changed tests.** Independent readers found these less strict than before:

- `test_what_a_replaced_worker_saves_does_not_pass_for_whole` no longer has a replaced rank's count mended from the others'. That mending is what overwrote a rank's own rows.
- Four of `tests/programs` need `--trust` in a new home, and `test_ordinary_data_resumes_unasked_in_a_new_home` carries no texts. Both follow from taking only numbers, and narrow promise 122.
- `test_a_refused_start_keeps_the_seats` launches five hosts, and no longer covers a wrong port on three.

CI then showed three fault tests to be wrong, and an independent reader agreed:

- `test_faults_during_saves_leave_no_pile_of_files_or_blocks` allowed five entries, of which two were folders. A sound job can have four files: the first checkpoint, the two latest, and the last kill's unrecorded one, which the next save removes.
  Under load, 0.5.0 had that in 1 run of 8, and this code in 2 of 8. The test now allows four files, which is one more. Its limit on bytes is the same.
- `test_train_under_random_faults_gives_the_bits_of_backward` failed if the job ended, rightly, just as its stop was sent. It now runs its longer job then too.
- The case "acts late" of `tests/pytorch/test_stops.py` wanted exit 4 of a counter that is now kept. A case with other unsaved data has taken its place.

The second fixes changed these:

- The simulator's `launches` excuses a loss of which no launched host has any sign. None of CI's seeds may use that excuse.
- The simulator's faults change whole arrays, so a single one now ends in a halt. Only real processes test going on after a flipped bit.
- Five programs of fault tests read `RANK` where that is not watched, so that their workloads stay as they were. `test_moves.py` runs both ways.
- The test of a skipped loop that needs the first state wants a named refusal, where its expected failure wanted the right export.
- An independent reader found three more less strict. The Trainer's `rank_0_logs` now has the one form that its fix knows. `test_edited_inputs.py` checks a member where it checked a list. `test_plain_twins.py` gained a kill and a growth, but lost its plain resume.
- CI showed races in two tests of SIGTERM and one with ports, and two tests that read other tests' source. An independent reader agreed on the four that it saw. It found one replacement weaker, which now waits as that reader proposed.
- Two cases of a bar's `total` went with the fix that was taken back.
- Most of the new tests of carried data were written with their fixes, and were not seen to fail first.

## What the fixes cost

| `main_job.py --state --refill`, in turns on 32 idle cores | Steps an hour | Peak memory, in MiB |
| --- | --- | --- |
| 1c1192f5 | 77,582; 77,653; 81,544 | 1,767 to 1,840 |
| 08226ef7 | 76,042; 79,086; 81,307 | 1,854 to 1,862 |

Of 13 scripts' checkpoints, 9 were within 10% of their size under 0.5.0. One grew by 19 MB, for a DataFrame that used to be lost.
Not measured: a sharded job's weights are now held once for each worker, and every rank of a Trainer runs the whole evaluation. The figures of `benchmarks/large.py` are of one worker for each machine.
`index --as-is` is one new option, so that a sound corpus always has a way in.

## The GPU

With an H200, torch 2.11.0 and Python 3.12, `pytest -m '' tests/device -n 12` passed all 96 tests at afc8fa51, in 240 s.
It needed wheels of backports.zstd, msgspec, pynacl, cffi, pycparser and setuptools, and `--no-build-isolation`.
The machine started in one of eleven tries. Later fixes have not run on it.
