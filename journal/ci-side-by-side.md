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
