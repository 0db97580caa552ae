# The second bug round

## Where it stands

Of the 178 known cases, 170 held in one run of all at 08226ef7. Four are open, and one has a check that cannot pass. Two were skipped for want of their Python or release, and held before the second fixes.
`late-import-differs-between-machines-rest` no longer gets past its control. Its hosts differ in `--dir` and in a path that a variable gives, which [is now refused](bugs/two-jobs-taken-for-one.md) without `--job-name`.
Of the 327 cases of earlier rounds, 321 held at 9f16e6aa, before most of the fixes. The other six could not run here, among them both with a real Slurm. That set has not run since.

| Open case | Class | Tried |
| --- | --- | --- |
| [lost-pass-counts-as-replayed-rest](bugs/lost-pass-counts-as-replayed-rest.md) | lost | Three designs failed. Its file argues that none is possible |
| [07-lone-survivor-drift-rest](bugs/07-lone-survivor-drift-rest.md) | wrong | A replay at every loss failed 44 tests. A narrower fix is left to try |
| [pool-waits-for-a-keeper](bugs/pool-waits-for-a-keeper.md) | hang | A rebuild from step 0 lost data, and was taken back |
| [own-export-taken-for-edit-rest](bugs/own-export-taken-for-edit-rest.md) | stop | A fix let an operator's edit pass, and was not kept |

Some cases hold by a named refusal, as their files say. Two of the tools' are mended in the manual alone.
`python-3.14-refuses-enumerate` is mended, but its check cannot pass: it compares with an unquoted `[[ == ]]`, so the brackets around the weights are a pattern.

[The README](../README.md#known-issues) and [the rarer issues](../docs/known-issues.md) list the rest. Those that end in no name have no expected failure yet.

The first fixes failed CI on [a timed check](bugs/two-tests-failed-a-sound-product.md), so they land together with the second.
The last whole CI, at 1841f054, had 9,471 passed. Its four failures were one expected failure that read other tests' source, and that is mended. One line of source and three tests have changed since.

## Next

- **Lost or wrong, with a fix left to try:** `07-lone-survivor-drift-rest`, `changed-piece-taken-for-a-fault`, `named-functions-agree-on-the-sample`, `tar-halves-share-an-extension`,
  `skip-overwrites-export-of-zero-first-weights`, `rank-read-by-library-goes-stale`, `hidden-skip-exports-by-subprocess`, `bars-count-beside-first-step`, `any-first-step-text-drops-bar`, the rest of `self-test-misses-frozen-files`, `no-self-test-after-an-edit`, and the two on cached paths.
- **Hangs:** `pool-waits-for-a-keeper`, `prepare-hangs-on-other-pools`, `late-seat-host-misses-a-stop`, and the six leads of [the reading against other systems' documents](reading-against-documents.md). A silent store comes first.
- **Narrowed, with the rest argued to be past mending:** `unseen-data-lost-at-resume`, `donor-lacks-the-change`, `guarded-call-taken-for-harmless`, `skipped-loop-has-one-state` and `earlier-list-drops-commits`.
- **New refusals of correct programs:** hosts that differ in `--dir` and a named variable, `launch-refuses-until-before-an-edit`, what is left of `drain-of-rank-0-restarts-a-keeper` and `skip-refused-for-refilled-copy`, and a passing fault of several bits, which narrows promise 72.
- **Security:** `flood-delays-start`, `stranger-takes-name-or-lock` and `harmless-data-needs-a-seal` were not tried. A stranger's folder still chooses the names of metrics, the former stores that a moved job reads,
  and the coordinators that a command calls.
- **Issue 58:** rows N39 and N42, the two unexplained repeats, `Manifest.load` on a lost mount, the gaps on faulty hardware, and a simulator that leaves a fault in place.
- **Issue 59:** the tests of E1, E4, E5 and E7, which [are still eased](changed-tests.md), the 20 weakened promises, rows N20, N22, N27, N47, U1 and U3 to U8 but U7, the slow copy's failure, CI with the newest libraries, and the release.
- **Leads:** an upgraded job that opens a CSV in each epoch writes into the first one's; a new rank may get rank 0's path; a gzip file that is opened without `with` is corrupt after a stop; `check` passes data that a resume drops altogether; TRL's last log lacks entropy and accuracy; a history in `np.empty` blocks a shrink;
  `zip(schedule(), steps)`; SciPy's sparse matrices, `threading.local` and `putpixel`; a copied folder that undoes a stop; an unreachable spare that takes a live seat; a newcomer with a wrong secret that deposes a waiting pool;
  and no seat moving after the last step. Those on [saved state](leads-on-saved-state.md) and on [models and records](leads-of-models-and-records.md) have verdicts, about half of the first from reading alone.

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

About forty of the finds were caused by the round's own fixes. The commonest cause was a fix that guessed from the source which data to leave out or to put back.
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
The machine started in one of five tries. Later fixes have not run on it.
