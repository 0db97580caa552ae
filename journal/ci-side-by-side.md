# Running CI's stages side by side

## The problem

CI took 45 to 50 minutes on 32 cores. Its stages ran one after another, and the slow tests ran 11 at a time. The goal is 20 minutes, with no test lost.

## Where the time goes

Our guess was that the slow tests mostly wait, so that more places would be enough. One run of 0.4.0's 5,385 tests on 40 workers, on a busy machine, says otherwise.
Their times add up to 43,200 s, and they used 28,500 s of CPU time, of which the quick tests took 773 s. So 32 cores cannot do it in under 15 minutes, however the tests are placed.

## What was done

| Change | Why |
| --- | --- |
| The three stages run at once, each in its own copy of the tree | Each Python needs its own build of the C modules |
| One gate for all stages lets a test start while 8% of the cores' time is idle | A fixed number of workers either leaves cores idle, or starves tests that have deadlines |
| The longest tests start first, from `tests/scheduling/times.json` | The longest takes four minutes |
| Workers share the runs without faults | Each worker computed the same reference again |
| A planted bug's last catching seed goes first, from `seeds.json` | The searches took 1,680 s in one run. In another, four had not ended when all else had |
| A launcher forks its first roles | That halves the CPU time of a short job |
| A failure is printed as it comes | Otherwise its name is known only at the end |

These came together, and with 1,200 new tests, so what each gains alone was not measured.

## What can undo it

A change to the protocol's messages makes every seed another run. A planted bug that few seeds catch can then hold CI up for longer than all other tests.
After such a change, run all tests and then `python -m tests.scheduling renew`.

## The first minute was overloaded

**How it showed.** One run failed `test_a_slow_copy_of_the_state_outlasts_every_time_out`. In the 45 s after the tests had begun, its agents were silent three times
at step 0, for at least their time-out of 1.5 s. The test takes 14 s alone, and the table of times had 123 s for it, so it had been starved there before.

| Guess | Trial | Result |
| --- | --- | --- |
| An agent's event loop does long work at the start | The test under asyncio's debug mode | No callback took 0.1 s |
| The first touch of 40 GB of fresh memory | The test beside it | Passed in 14 s |
| Writing back the installed packages | The test beside two copies of 2.4 GB | Passed in 14 s |
| An agent's 24 threads start slowly at step 0 | The code of that day, on one core with 20 busy processes | They took 0.15 s at most, and no callback over 0.7 s. Passed in 95 s |
| The gate lets the whole first wave in | 26 of the longest tests under the gate | 50 to 140 runnable tasks on 32 cores for minutes, and a watcher stalled for 0.65 s. The test passed in 25 s |

So the failure itself was not reproduced, and the last guess is the only one with evidence. The gate let a test in after any tenth of a second with idle cores. A long test's
load takes seconds to rise, and dips at each fault, so all of them got in. Spacing them 2 s apart only put the same load off by a minute. A long test now needs idle
cores over 1.5 s. The test is unchanged. Beside other work that fills the cores, a whole run then takes half an hour. A failure's report now says how long tasks lacked cores, disk and memory during it, and how long the host held the cores back.

## One version of each library

2589f077 passed the whole of CI, and failed it within the hour. wandb 0.33.0 had come out between the two runs, and one test misread its file. We first took that for chance.
But all ten values were wrong alike, and the test failed at once with the new release.

So CI now installs the versions in `.ci/versions.txt`, and a commit has one verdict. Pinning wandb alone would have left about 150 other packages free to do the same.
The price is that CI no longer notices a release that breaks users. `make test` still takes the newest, and so does `VERSIONS= .ci/run`, which is the way to renew the list.

## Tests that read all tests

The quick tests came to take 9,325 s of their workers' time on a busy host, nine tenths of it in seven files of `tests/state`. The gate then kept the long tests waiting, and we first blamed other load.
Stacks of the busy workers showed the cause. Those tests run a program in pytest's own process, where every imported test counts as the program's source, and the rule for timings read all of it for each run.
A fixture now hides the other tests. A real worker reads its source only once.

## Each test once

CI had come to take 30 minutes, and the goal was 15. The quick tests ran three times, and `tests/state` four.

**The profile.** One run of 0.6.0's tests had a counter of CPU time for each test and all its descendants. It used a plain build of Python, beside other work, at a load of about 70 on 32 cores.
So its times are high. It was ended after 24 minutes, and had then run 732 tests, the longest first. Most of the 3,400 slow tests were not reached.

| Tests | Run | CPU time, s |
| --- | --- | --- |
| `faults` | 466 of 793 | 9,000. The median is 15 |
| `promises` | 28 of 294 | 6,140, of which nine runs of `python -m tests.promises` took 4,360 |
| `simulation` | 46 of 804 | 2,130 |
| All | 732 | 22,200 |

Fifteen minutes, less two for the install, are 23,000 s at the gate's 92% of 32 cores. **So the changes below are unlikely to reach the goal.** Nearly all that is left is real processes that start and end.

| Change | Gain by itself |
| --- | --- |
| The run without PyTorch, and those on Python 3.13 and 3.14, moved to `make test-release` | Two runs of the quick tests, one of `tests/state` and `tests/worker`, and three installs. Not measured |
| Each scenario's first 150 seeds run at each commit. The other 63 batches are marked `search` | The 30 of those that the profile reached took 1,370 s |
| Three of five storms of `tests.promises`, the one with followers, and one of three of `training` are marked `search` | 2,950 s in the profile. Each test still runs one case or more at each commit |
| No collections while the template imports | 0.7 to 1.0 s of 3.2 to 3.8 s with PyTorch, and 0.03 s of 0.3 s without, in three runs each |
| None while a command is imported, and none of those objects at its exit | `samestep status` took 0.48, 0.39, 0.49, 0.55 and 0.38 s. In turn with those, the old code took 0.77, 0.63, 0.89, 0.59 and 0.57 s |
| None while pytest collects | Not measured. Each of 53 workers collects for about 25 s |
| The assertions are rewritten while PyTorch is installed, and the C modules are built side by side | Not measured. The rewriting took 35 s, with one core at work |
| A planted bug that its recorded seed misses is searched for on a quarter of the cores, and rare ones start early | No CPU time. It shortens the longest search, which once took 540 s on one core |
| 42 workers run the slow tests, and not 34 | Not measured. The other stages' workers used to fill idle cores |

The quick tests are a run of their own, since CI must call the README's command. Its few workers start first, and so get the gate's free places.
The check that no program of [the ratchet](ratchet.md) was dropped reads both runs' results.

| Not done | Why |
| --- | --- |
| One collection after the template's imports | It took 0.4 s. We guessed that workers would end sooner, with 200,000 fewer tuples to walk. Eight ends took 2.0 to 2.5 s with it, and 1.9 to 2.7 s without |
| No collections while a role is imported | They take 0.01 s |
| Leaving the libraries frozen at a worker's end | A PyTorch worker of five steps took 1.7 s, of which 0.9 s were collections. That is the largest waste that we found, but [a file was once lost that way](bugs/export-never-flushed.md) |
| An older typer, which does not load pydantic | 0.1 s of each command and role. But CI would then not test what users get |
| Forking the fault tests' roles from one loaded process | A role's start is about 0.5 s, and most of those tests start six. But restarts would be faster than real ones, which changes each test's timing |

## What a failure leaves

CI deleted its folder, and with it the logs of two failures that then [could not be traced](bugs/two-failures-that-left-nothing.md). The plugin now copies a failed test's folder, and any temporary folder that its report names.
It keeps 32 MiB for each of 30 tests at most, logs and ledgers first, and prints the ends of those. A test that fails only in its teardown has lost its own folder by then.

## Planted bugs without phrases

A bug that changes a phrase breaks at a rename. Sixteen are now wrappers of the same functions, and gave the same events or violation as before on three seeds each.
Five new wrappers were added, so each invariant of `docs/invariants.md` has one, as do the ledger's rules 1, 2, 5, 6, 8 and 11. A wrapper still names a function and its arguments.

| Invariant | Bug |
| --- | --- |
| 1 | a worker that must go back is kept |
| 2 | no fence on votes |
| 3 | an unchecked update |
| 4 | a follower's proof is not compared |
| 5 | one worker is enough |
| 6 | a copy vouches for its donor |
| 7 | no checkpoint is kept |
| 8 | a follower comes back unchecked |
| 9 | no rank is a keeper |
| 10 | a lost pass is not told |
| 11 | no review |
| 12 | no opinions differ |

The other bugs change the middle of a function, which no wrapper can. To drop them would lose checks, so they stay, and a quick test says when one no longer fits the source.
