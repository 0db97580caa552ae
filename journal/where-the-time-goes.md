# Where the time goes, at full size

**The question.** On real machines, which phase of a step holds each target back from its limit, and are the machines busy, late or waiting?
One host cannot say. Its fresh pages and its network cost far less, its machines are all alike, and it lacks the memory for the large target.
The smallest clusters that answer are the targets' own: 32 machines for the large one, and 64 for the wide one.

**The answer, for 17ffeaaf.** Machines mostly wait, and they wait for the slowest few. Work is moved away from a slow machine, but most of its traffic is not.

| Without faults | A step took | The limit | Ratio | Steps an hour |
| --- | --- | --- | --- | --- |
| Large: 1.6 billion parameters, 288 slots, 32 machines | 120 s | 40.5 s | 3.0 | 30, for 89 |
| Wide: 64 MiB from 512 workers, 64 machines | 1.25 s | 0.41 s | 3.0 | 2,881, for 8,800 |

Each is one run. The machines were AMD EPYC virtual ones with four cores and 16 GiB, whose network is tunnelled through their own cores. Their hosts were busier than in
[the earlier runs](large-target.md), whose steps took 80 s and 0.7 s. In a flood the median machine received about 330 MB/s, and the slowest 103 of the 32 and 121 of the 64.

## How it was measured

`benchmarks/phases/record.py` ran each machine's command. It stamps the calls that bound each phase, and samples cores, link and disk. `report.py` prints the tables. Times count from a machine's news of the last commit, and are means over the steps.

```sh
python benchmarks/phases/record.py --to large.gz -- samestep launch --pool 32-32 --coordinators ... --dir DIR --checkpoint-dir s3://... --no-self-test \
    benchmarks/large_job.py --millions 1600 --dtype bfloat16 --slots 288 --balance --simulate 3.5 --round-sums --steps 10
python benchmarks/phases/record.py --to wide.gz --every 0.04 -- samestep agent --coordinators ... --workers 8 --machines 64 --dir DIR \
    benchmarks/worker.py --size 64MiB --warmup 20 --steps 100
python benchmarks/phases/report.py */large.gz --warmup 1
```

The recorder's cost did not show: the wide job's median step was 1,232 ms with it, and 1,272 ms in 30 steps without it. The wide job checks every sum.
The large one's compute is simulated, and its digest after ten steps was 5b891290e8dcc468, which no second run checked. Its store, of four machines, filled up at the last checkpoint, so we ended it there.

## The large target

**The limit.** Nine slots take 31.5 s. The last slot's gradient and the new weights cannot travel beside them. At 300 MB/s, with the weights as differences, those take about 9 s.

The first commit came 219 s after the launch. The nine steps after it took 103 to 148 s, and three of them began a checkpoint. The highest peak of memory was 14.6 GiB.

| Seconds until a machine | Half | 90% | The last | Tail |
| --- | --- | --- | --- | --- |
| Has applied the last update, and begins its slots | 2.3 | 3.1 | 3.9 | 0.8 |
| Has computed its slots | 56.8 | 65.7 | 73.3 | 7.6 |
| Has sent its partial sums | 80.4 | 86.7 | 91.9 | 5.2 |
| Has the norm | 91.9 | 91.9 | 92.0 | 0.0 |
| Has all new weights, and votes | 117 | 119 | 120 | 1.2 |
| Hears of the commit | 120 | 120 | 120 | 0.0 |

| Single requests, in seconds | Count | Typical | Slowest 1% | Worst |
| --- | --- | --- | --- | --- |
| Sending a piece's partial sum, once its owner has asked | 560,784 | 0.22 | 1.04 | 8.4 |
| From the last vote to the commit's news | 9 | 0.024 | | 0.048 |

| In the 119 s until 90% have voted | The mean machine | The one most often last with its slots |
| --- | --- | --- |
| The worker computes slots, s | 46.5, for 9 slots | 53.2, for 8.2 |
| It waits for its own additions, s | 4.5 | 6.6 |
| It waits for room, s | 2.7 | 4.4 |
| It waits for the sums and the norm, s | 36.3 | 25.7 |
| It waits for the new weights and the commit, s | 25.9 | 25.5 |
| It updates, or runs the program's pass, s | 2.8 | 3.3 |
| Cores: the worker; the agent; the rest, mostly the tunnel | 10%; 9%; 14% | 10%; 10%; 11% |
| Cores: taken by the host | 13% | 34% |
| Cores: idle | 53% | 34% |
| Sent, GB | 10.1, or 31 s of the median link | 9.2, or 59 s of its own |
| A disk is busy, s | 0.01 | 0.02 |

Of the 162 core-seconds that a machine used, 113 were in the kernel.

**Why the last were last.** Their hosts took 28% to 37% of five machines' time, and 1% to 17% of the others'. That share explains a slot's length (4.2 to 6.5 s, correlation 0.92), and the time to send one's
new weights (9 to 22 s, correlation 0.91). No fault happened. `balance` took 0.8 slots from the slowest, but every machine owned as many pieces, and sent 2.7 GB of weights.
So the tails in the first table look short only because everybody needs the slowest owner's pieces: half of the machines are as late as the last.

| The 80 s over the limit | Seconds | What would remove them |
| --- | --- | --- |
| Slots take 5.2 s for 3.5, and wait for additions and for room | 23 | Kept pages, and a backward pass that never waits |
| The slowest machine ends its slots later than the median one | 16 | The same, since a slow machine's slot costs most. Then dealing by speed |
| Partial sums are still on their way after the last slot | 19, for about 6 | A coder for 16-bit words, and fewer pieces for owners with slow links |
| New weights | 28, for about 3 | Differences, and the same move of ownership |
| The update is applied on one core | 2 | All cores |

The remedies are argued, and none was tried in this run. Ownership matters more here than a model with even links suggests: at 103 MB/s, today's 10 GB alone take 98 s.

## The wide target

**The limit.** A machine sends and receives two vectors, or 134 MB, which take 0.41 s on the median link. On the slowest they take 1.1 s, and the one vector that no machine can avoid takes 0.55 s.
Bare sockets with even slices, no sum and no commit took 1.68 s.

| Seconds until a machine | Half | 90% | The last | Tail |
| --- | --- | --- | --- | --- |
| Has its workers' vectors | 0.018 | 0.051 | 0.119 | 0.068 |
| Has the sum | 1.09 | 1.11 | 1.19 | 0.078 |
| Has voted | 1.10 | 1.13 | 1.22 | 0.094 |
| Hears of the commit | 1.25 | 1.25 | 1.26 | 0.007 |

| Single requests, in seconds | Count | Typical | Slowest 1% | Worst |
| --- | --- | --- | --- | --- |
| A step | 101 | 1.24 | 1.89 | 2.21 |
| From the last vote to the commit's news | 101 | 0.024 | 0.045 | 0.056 |

| In the 1.13 s until 90% have voted | The mean machine | The one that voted last in 41 steps |
| --- | --- | --- |
| A worker computes, s | 0.016 | 0.042 |
| It waits for the sum; for the commit, s | 1.07; 0.04 | 1.05; 0.04 |
| Cores: workers; the agent; the rest, mostly the tunnel | 2%; 7%; 19% | 2%; 7%; 9% |
| Cores: taken by the host | 14% | 58% |
| Cores: idle | 59% | 25% |
| Sent, MB | 115, or 0.35 s of the median link | 65, or 0.54 s of its own |
| A disk is busy, s | 0 | 0 |

**Why the last were last.** That machine's host took over half of its time. The leader had already cut its slice, so that it sent 65 MB for 115. That is about the one vector that it must send, and it must receive one too.
Smaller slices can gain no more. What is left is to take its slots away or leave it out, which `balance` and spares allow, and this job had neither.

## Not measured

Steps with faults, real compute, and the bytes that each machine received: the tunnel's incoming traffic did not pass the counter that we read.
