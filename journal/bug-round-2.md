# The second bug round

## Where it stands

Of the 178 known cases, 170 hold, one has a check that cannot pass, and seven are open. 165 held in one run of all at d2989624, and the other five singly, after their fixes or with the Python or release that they need.
Of the 327 cases of earlier rounds, 321 held at 9f16e6aa, before over half of the fixes. The other six could not run here, among them both with a real Slurm. Neither set was run again on the last code.

| Open case | Class | Tried |
| --- | --- | --- |
| [lost-pass-counts-as-replayed-rest](bugs/lost-pass-counts-as-replayed-rest.md) | lost | A third design mended it, but left an old export and doubled a log, and was not kept |
| [two-jobs-taken-for-one](bugs/two-jobs-taken-for-one.md) | wrong | Only weighed on paper |
| [07-lone-survivor-drift-rest](bugs/07-lone-survivor-drift-rest.md) | wrong | Only weighed on paper |
| [self-test-skipped-with-carried-data](bugs/self-test-skipped-with-carried-data.md) | wrong | A fix stopped correct jobs, and was taken back |
| [pool-waits-for-a-keeper](bugs/pool-waits-for-a-keeper.md) | hang | No |
| [own-export-taken-for-edit-rest](bugs/own-export-taken-for-edit-rest.md), `output-taken-for-a-lost-effect-rest` | stop | No |

Some cases hold by a named refusal, as their files say. Two of the tools' are mended in the manual alone.
`python-3.14-refuses-enumerate` is mended, but its check cannot pass: it compares with an unquoted `[[ == ]]`, so the brackets around the weights are a pattern.

[The README](../README.md#known-issues) and [the rarer issues](../docs/known-issues.md) list the rest. Those that end in no name have no expected failure yet.
The open cases run from `tests/open/test_cases.py`, which is skipped where they are not at hand, as in CI.

## Next

- **Lost or wrong, with a fix left to try:** the first four cases above, `releases-partial-checkpoint-trusted`, `deep-item-restored-as-a-copy`, `unseen-data-lost-at-resume`, `donor-lacks-the-change`,
  `guarded-call-taken-for-harmless`, `skipped-loop-has-one-state`, `single-change-taken-for-a-fault`, what [the whole restore](whole-restore.md) leaves silent, and a kept rank at a shrink outside a pool.
- **Six of 1,700 seeds of the simulator's `launches` lose commits,** all with no shared folder. Seeds 324, 1093, 1453 and 1523 put three empty disks first, and 1218 and 1449 launch a majority of an earlier set.
  In 324 and 1523 a later host has the ledger, which a real launch should refuse. That was not run. The ledger's model checker knows no seats or epochs yet.
- **Security:** `flood-delays-start`, `stranger-takes-name-or-lock` and `harmless-data-needs-a-seal` were not tried. The leads are an `agent` or a `stop` that follows a stranger's ledger to a store,
  a `run.json` that names the user's secret for a stranger's coordinators, unbounded settings of libraries in unsealed data, and the seal's key in `/proc/self/environ`.
  Credentials are known by name, so a restore puts a stale `PRIVATE_KEY` back.
- **Issue 58's** known issues on audits, and its simulator that leaves a fault in place, were not begun. Nor were items 2, 4 and 5 of issue 59.
- **Leads:** `Session._donate` within a step function that shifts the state; a rerun that inherits `--recover lossy`; `Tenancy._lock` after a new mount; a leader that is lost while a checkpoint is copied;
  an optimizer that is replaced inside a wrapper; `prepare=` dropping layouts and sharing; a resume that drops one of three seats' hosts being refused;
  a `resize` after `run` has dropped an agent; a corpus that hangs and gets sound machines turned away.
- **No independent test has tried** the fixes for the last three rows of the next table.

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

About twenty of the finds were caused by the round's own fixes. The commonest cause was a fix that guessed from the source which data to leave out or to put back.

**Changed tests.** Independent readers found these less strict than before:

- `test_what_a_replaced_worker_saves_does_not_pass_for_whole` no longer has a replaced rank's count mended from the others'. That mending is what overwrote a rank's own rows.
- Four of `tests/programs` need `--trust` in a new home, and `test_ordinary_data_resumes_unasked_in_a_new_home` carries no texts. Both follow from taking only numbers, and narrow promise 122.
- `test_a_refused_start_keeps_the_seats` launches five hosts, and no longer covers a wrong port on three.
- The Trainer whose callback keeps `log_history` resumes on as many workers, since its shrink exits 2. That has no expected failure yet.

CI then showed three fault tests to be wrong, and an independent reader agreed:

- `test_faults_during_saves_leave_no_pile_of_files_or_blocks` allowed five entries, of which two were folders. A sound job can have four files: the first checkpoint, the two latest, and the last kill's unrecorded one, which the next save removes.
  Under load, 0.5.0 had that in 1 run of 8, and this code in 2 of 8. The test now allows four files, which is one more. Its limit on bytes is the same.
- `test_train_under_random_faults_gives_the_bits_of_backward` failed if the job ended, rightly, just as its stop was sent. It now runs its longer job then too.
- The case "acts late" of `tests/pytorch/test_stops.py` wanted exit 4 of a counter that is now kept. It requires the unbroken run's digest, so no test now has unsaved data that acts late.

**`test_a_short_soak` can fail now and then, and is not mended.** In one of six runs it took an agent's threads, 35, 11, 12 and 36 by quarter, for a leak. That agent had started again, and its fixed pool probably came later.
Taking the higher of the first two quarters as the base was tried and taken back, since an independent reader found it less strict. The check should compare only samples of one warm process.

## What the fixes cost

| `main_job.py --state --refill`, in turns on 32 idle cores | Steps an hour | Peak memory, in MiB |
| --- | --- | --- |
| 1c1192f5 | 81,319; 81,557; 83,852 | 1,836 to 1,840 |
| 87598a84 | 75,076; 81,003; 87,040 | 1,854 to 1,859 |

Of 13 scripts' checkpoints, 9 were within 10% of their size under 0.5.0. One grew by 19 MB, for a DataFrame that used to be lost.
Not measured: a sharded job's weights are now held once for each worker, and every rank of a Trainer runs the whole evaluation. The figures of `benchmarks/large.py` are of one worker for each machine.
`index --as-is` is one new option, so that a sound corpus always has a way in.

## The GPU

With an H200, torch 2.11.0 and Python 3.12, `pytest -m '' tests/device -n 8` passed 94 of 96 tests of 0.5.0, and none failed. A limit of 330 s ended the other two.
It needed wheels of backports.zstd, msgspec, pynacl, cffi, pycparser and setuptools, and `--no-build-isolation`.
The machine started in none of three later tries, so no fix has run on a GPU.
