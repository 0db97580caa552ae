# The second bug round

## Where it stands

[The README](../README.md#known-issues) names what can still lose data or give a wrong result, and [the rarer issues](../docs/known-issues.md) the rest.
Each has an expected failure unless it says otherwise, and its file says whether a fix was tried. Many were not. Every set of independent tests, the last too, found new bugs.

| Cases | Code | Held | The rest |
| --- | --- | --- | --- |
| This round's 178 | 6f49ccf2 | 176 | [lost-pass-counts-as-replayed-rest](bugs/lost-pass-counts-as-replayed-rest.md) is given up. Two of the 176 ran apart, at 0d07faf7. `python-3.14-refuses-enumerate` is mended, but its check takes the brackets around the weights for a pattern |
| The earlier rounds' 327 | 0d07faf7 | 321 | Four were skipped for want of Slurm, torch 2.4 or deltalake. Two could not be set up |

Some cases hold by a named refusal, as their files say. Two of the tools' are mended in the manual alone.

- **Upgrades.** Runs of the five releases resumed to their digests at 0d07faf7, also with kills. `diff` refuses two sharded ones, as the changelog says. The README's example and the tutorial ran from a wheel at ae843198, and from a git URL at 2c3242b8.
- **The newest libraries** that the Makefile allows had one whole CI, at 12f045dc. Its one failure was [no library's](bugs/upgrade-refused-for-a-namesake-table.md).
- **Not done:** the cause of the slow copy's failure, two seeds of E7, the [six waits](waits.md), and a run of the later fixes on a GPU.
- **An unsteady test.** At a load of 84 on 32 cores, the storms with kills of `test_follower_storm.py` once ended with the right bits, but with no machine covered, which the test demands. It is unchanged.
- **Leads:** `export` gives a state that a failed review has proved spoilt, with exit 0; `export` on a hand-started coordinator's folder finds no checkpoint; optax's `MultiSteps` with an EMA failed a self-test once; a pool's last host twice exited 69 after SIGTERM to all; a loop that first imports torch in a pass needs `--trust` in a new home; an anonymous `mmap` with a heartbeat, a timing in a dict or equal `lil_matrix` values refuse a shrink; a pass's forward hook and one kill exit 4; a method that calls a tokenizer's `enable_truncation` was refused at a fork.

## Failures of CI

The first two sets of fixes landed together at f6679510, which passed CI. A whole CI of the third, at 8b9ffb7b, had 9,686 passed in its main stage, and six failures in all:

| Failure | Cause | Change |
| --- | --- | --- |
| A new first host exited 75 | A regression of the late seat's fix | Mended |
| `load_state` made the ledger's index an input | A regression of the read-only index | Mended |
| `stop` asked for a secret | Its launch had dropped that from the note, but still held the folder | Mended, with no test of its own |
| A slow transfer looked idle | Probably the kernel's dump passed over a socket. That was not shown | The dump is made twice |
| Tasks outlived the Slurm script in a new test | Its stand-in does not end them | The test does |
| Ten slots for eight on each machine | By the count, an audited step | The test allows one audit on each worker. It has had no second reader |

The fourth set was refused at d99829cf, for two failures. Two test files had one name, and [a guess about tables](bugs/upgrade-refused-for-a-namesake-table.md) read other tests' source.
The first came with a file that was added after the last whole run had begun. The second showed in two whole runs, and was put down to newer libraries without being traced.

A whole CI of the fifth set passed midway. The next, at 0d07faf7 and beside other work, had two failures in 10,419, both of the tests:

| Failure | Cause | Change |
| --- | --- | --- |
| A pool on a store could not listen | The test reserved one port, and a pool also takes the next ones | It has its own address |
| Damaged data was reported as a reset | By the log, the sender saw the receiver hang up, and reported first. The job ended with the right bits | The test also drops that hang-up. Its assertion is the same |

An independent reader agreed that both tests were wrong. The second no longer meets that race, in which users may be told "cannot reach" of damaged data.
That reader also saw in CI's warnings that the drain's fix had broken the notices of `benchmarks/churn_machine.py`, whose test passed without them. That call is mended.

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
| Core, scripts and upgrades | 164f008c | Not counted | About 50 clusters with nearly 900 faults lost no commit and changed no bit. 18 promises held, 40 in part, 3 were broken, and the record does not bear on 68. Of 46 scripts, 32 were right, 4 refused and 10 silently wrong |
| Core, with a checker of every promise | ae843198 | 2 | 68 clusters with about 900 faults lost no commit and changed no bit. 16 promises held, 43 in part, 6 were broken, and the record does not bear on 64 |
| Forks, audits and upgrades | ae843198 | 5 | 24 of 26 upgrades, and a second reading of the changed tests |
| Trainer and records | ae843198 | 8 | The weights of every run with faults |
| Stores and commands | ae843198 | 2 | Backups, full disks, drains and a failing S3 |
| Carried data | 17142a25 | 5 | 54 scripts through a kill, and 42 of 48 through a fork. Four of the rest were as before, and two may be the checker's |
| Shared history, drains and loggers | 6f49ccf2 | 4 | Findings and ties in a first step, and moves between pools, hosts and folders |
| Views, suspects and the secret's proof | 2b09a216 | 3 | 44 of 47 programs with views. The other three were refused before too |
| Forks, growth and the guard | 543a90c3 | 7 | A fork's metrics |
| The leader's last fixes, with the checker | e877b057 | 3 | 18 of 20 clusters. One failure is a find, and the other an untraced stall. No wrong bit |
| Views, handlers and loggers | 1aa33f28 | 1 | About 45 runs with views, and seven with loggers |
| The final source, with a checker of every promise | 0d07faf7 | 3 | 28 of 32 clusters with 370 faults, and no lost commit or wrong bit. Two failures are finds, one is known and one the checker's. 15 promises held, 52 in part, 4 were broken, and the record does not bear on 58 |

Of the 23 finds in the six rows before the last, 18 were regressions, and three fixes were taken back for them. The last test found none. In the third set of fixes, about 19 of 23 were. Before it, about forty of the finds were caused by the round's own fixes. The commonest cause was a fix that guessed from the source which data to leave out or to put back.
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
- The expected failure of a generator over a cursor wanted an equal fork, and its test now wants a named refusal. An independent reader found that weaker. Readers found the other changes of the last two sets as strict as before.
- Most of the new tests of carried data were written with their fixes, and were not seen to fail first.

## What the fixes cost

| `main_job.py --state --refill`, in turns on 32 idle cores | Steps an hour | Peak memory, in MiB |
| --- | --- | --- |
| 1c1192f5 | 63,978; 66,445; 67,290 | 1,836 to 1,840 |
| e877b057 | 66,433; 68,903; 70,810 | 1,823 to 1,854 |

The whole job, with its start, took 6.6 to 6.9 s for 6.5 to 6.6 s, and 8.5% more CPU time.
From single runs: 12 steps beside 100 Polars tables of 8 MB take 4.2 s of CPU for 0.16 s, and twice the memory. Beside 200,000 XML elements, 2.2 s for 0.6 s. Indexing 300 tars takes 5.7 s for 4.4 s.

Of 13 scripts' checkpoints, 9 were within 10% of their size under 0.5.0. One grew by 19 MB, for a DataFrame that used to be lost.
Not measured: a sharded job's weights are now held once for each worker, and every rank of a Trainer runs the whole evaluation. The figures of `benchmarks/large.py` are of one worker for each machine.
`index --as-is` is one new option, so that a sound corpus always has a way in.

## The GPU

With an H200, torch 2.11.0 and Python 3.12, `pytest -m '' tests/device -n 12` passed all 96 tests at afc8fa51, in 240 s.
It needed wheels of backports.zstd, msgspec, pynacl, cffi, pycparser and setuptools, and `--no-build-isolation`.
The machine started in one of eighteen tries. Later fixes have not run on it.
