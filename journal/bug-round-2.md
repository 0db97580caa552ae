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

## Next

- **Lost or wrong, with a fix left to try:** `new-dir-forgets-steps-in-doubt`, which has no test, `07-lone-survivor-drift-rest`, `fork-takes-own-mistake-for-a-glitch`, `logger-subclass-hears-logs-twice`, `named-functions-agree-on-the-sample`, `tar-halves-share-an-extension`,
  `rank-read-by-library-goes-stale-rest`, the rest of `cached-path-restored-beside-another-output`, and `torch.compile` under torch 2.4.
- **Tried, and taken back:** `cached-function-refilled-at-resume`, `hidden-skip-exports-by-subprocess` and `rebuilt-fork-of-old-job-refused`.
- **Narrowed, with the rest argued to be past mending:** `unseen-data-lost-at-resume`, `donor-lacks-the-change`, `guarded-call-taken-for-harmless`, `skipped-loop-has-one-state`, `changed-piece-taken-for-a-fault` and `earlier-list-drops-commits`.
- **Hangs:** `python -m tests.promises.pool --seed 2 --seconds 0 --lasting freeze_workers` committed one step in 120 s, and was not traced. Then the rest of `prepare-hangs-on-other-pools`, `late-seat-host-misses-a-stop`, and [six waits](waits.md).
- **New refusals of correct programs:** the loss of rank 0 ends a long job whose last lines name unsaved data, even only to close it. An import of Lightning counts as reading the rank. A passing fault of several bits needs a resume, which narrows promise 72.
- **No independent test yet:** the suspect's new `--dir`, the shifted state, the last changes to a program's own logger, and the fixes in the table above.
- **Tests that an independent reader found weaker:** no expected failure wants a pool to go on without a keeper. `test_stalls.py` runs no real job. The late rank's stop is a request, and no longer SIGTERM. `test_wrong_states.py` compares a set. The tests of cached paths allow reads.
  The simulator's new `lasting` lost its fault "deaf" after a seed hung, which nobody has checked.
- **Security:** `flood-delays-start`, `stranger-takes-name-or-lock` and `harmless-data-needs-a-seal` were not tried. A stranger's folder still chooses the names of metrics, the former stores that a moved job reads,
  and the coordinators that a command calls. An independent test also got a text through as `Random.gauss_next`.
- **Issue 58:** `retry-beside-a-faulty-machine`, `failed-restart-fails-a-pool`, slots that do not move, and the repeats.
- **Issue 59:** E5 and two seeds of E7 [are still eased](changed-tests.md). Then both sets of cases, upgrades, the timing of the third fixes, the slow copy's failure, CI with the newest libraries, and the release. [The verdicts](inventory-verdicts.md) on the other rows are mostly from reading.
- **Leads that may be wrong:** a fork of a loop that draws on a palette image, or steers by `bar.n` and prints `bar.n - job.first_step`; a new rank takes rank 0's path behind `hasattr`; `hashlib`, ElementTree and SQLite in memory; `verify` exits 0 after all ledgers were lost at a finding; a slight difference in one piece may hide a large one.
- **Leads on stops:** `row = {...}` with a timing, or equal `lil_matrix` values, refuse a shrink; a pass's forward hook and one kill exit 4; a rerun of a finished job that reads `loss` after its loop exits 1; a host said "ledger of a job that is no pool" after a wipe, once.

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
- The Trainer whose callback keeps `log_history` resumes on as many workers, since its shrink exits 2. That has no expected failure yet.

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
