# Fault tests on real processes

## Hitting a phase without a switch in the product

A step of the test job takes about ten milliseconds, so a signal sent after a sleep lands anywhere,
and a test cannot say that it hit "between two reductions". Fault switches in the source would aim
well, but they ship, and they test code that users never run.

The test program holds itself instead. A trap is a file: the first process to pass its point
renames it and waits. The test then knows the pid and the phase, and may strike anything. Four
phases are not in the program's own code, and needed a way in:

| Phase | How it is held, and known |
| --- | --- |
| Giving or taking the state | The optimizer's `state_dict` and `load_state_dict` are the program's |
| Writing a checkpoint | The agent runs under a Python audit hook that stops before the draft's rename |
| Mid-transfer | One agent is paused, and `ss` shows the other's chunks unread in its sockets |
| Voted | Both ranks of one machine have returned, and `status` waits only for a rank on the other |

The reference is the same program on one worker that holds every slot. So each comparison also
shows that placement changes no bit.

## What was found

The guess was that recovery code which had never run would fail on a plain kill. It did not: the
first 70 pairs of phase and victim all passed. No test or soak has given a wrong bit. Every bug was
one of liveness or cost, in a fault that is partial or that comes at the end of a job.

| Bug | Found by | Fix |
| --- | --- | --- |
| A coordinator crashed on `accept` with "the handler is closed" | A soak, once, after some 650 faults | See below |
| Agents that reached only followers waited for ever, since the leader kept its majority | A partition written to ask that question | A follower that a needed machine keeps calling stands for election |
| A machine that died after its ranks had exited made the finished job wait for a replacement | A test of the finish. The leader knew not to wait, but a peer reported the closed link | Ranks that have left the loop report no links |
| One hung checkpoint disk stopped all later checkpoints, and the finish | Reading `Saving.review`, then a trap that is never released | One synced copy counts after a deadline. A queued save is displaced by the next, or states would pile up in memory |
| A replaced machine that woke after a stop or a finish was taken for a request to resume, and ran the job again | Reading who gets a farewell, then a test | A halt also applies to every agent that served since the last |
| With `--min-machines` and a bad link, the job shrank, then grew straight back onto that link | Reading `forgive`, then a test | The dropped machine sits out 30 time-outs, so retrying costs at most a fifteenth of the time |

**The crash on accept.** When a socket is reset with data still unread, uvloop calls its reader once
and then closes the watcher, but leaves it in its table. Our reader got data and no error, so the
link never learned of its end. It was collected, its descriptor was reused, and the new link met the
dead watcher. The first fix noticed the reader being dropped. The roles have since moved to
asyncio's own loop, which keeps calling, and `tests/faults/test_links.py` stays as the guard.

**Agents that reach only followers.** Followers could relay for them, which covers every pattern of
links and interrupts nothing. But an agent greets every coordinator, so it would need rules against
sticking to a relay, in the path of every heartbeat. An election needs no new message and is always
safe, so that was built; the relay was not. It took three tries:

1. A follower stands. The old leader hears of the higher promise, elects itself again, and wins.
   Two of six cases passed.
2. A leader yields to a candidate in a higher term. But both followers hear the same calls and
   stand together, each refuses the other, and the old leader wins the next round. Cases took from
   7 s to over 60.
3. Each coordinator waits its own multiple of the time-out. All six pass, in under 9 s.

## False alarms

- An agent died of SIGSEGV under a memory limit equal to its size. The kernel's log put the address
  next to the stack pointer: the stack could not grow, which no process survives. The test now
  leaves 1 MiB, far less than one vector.
- Two soaks lost a process that logged nothing. The second time its code was kept: SIGHUP. The shell
  that began the soak had exited while a process in its group was paused. Each role now has its own
  session.
- After a cut between one machine and two others, a sound machine was sometimes replaced first. Only
  one link had failed by then, so the blame was tied. The bad machine still ends up outside.

## Can the tests fail?

Bugs were planted, one at a time, in a copy of the source.

| Planted | Result |
| --- | --- |
| A checkpoint is loaded without its checksum | Caught |
| A restarted coordinator votes at once | Caught |
| A retry's bits are not compared | Caught |
| A dead worker's pidfd is not closed | Caught by a soak of 300 faults: 50, 66, 72, 85 descriptors by quarter |
| Frames of an old attempt are accepted | **Missed** by 15 tests, then caught by a new one |
| A worker is kept although its state is of another step | **Missed** by the 12 tests that were tried |

The missing fence hid well. A stale frame of the same step has the right bits, and an agent that
wakes hears the new view and drops its old frames before they leave. The new test cuts a machine off
from the coordinators alone, so that it sends step 5's sums while step 8 waits for that very key. The
last bug seems to need a machine that misses a whole view and is then used again, which is a case
for [the simulator](simulator.md). That now checks at every heartbeat that no worker holds another
step's state, and catches it.

## Sizing the soak

Starting a process takes about half a second here, so a thousand faults one after another, each with
its recovery, would not fit in ten minutes. They come in bursts of one to ten, some 40 ms apart, and
the next burst waits only for one new commit. That is also harsher, since most faults land in
another's recovery. The price is few steps, about 1.4 for each fault. The job's length is not known
beforehand, so it is stopped, and the run without faults goes to the same step.

A leak cannot show in a process that is killed every few seconds, so one agent and one coordinator
are spared. Six other soaks, of 700 to 1,503 faults and one with 4 MB vectors, were flat too.

## On separate machines

The outside check's worker ran on five machines of 2 workers, with two spares and three
coordinators, for 8,642 steps. In turn:

1. One coordinator's disk was held to 20 operations a second. Meanwhile one machine could not send,
   and then the leader's machine could not receive.
2. Every machine lost power, and with it its unsynced writes. The job replayed 276 steps.
3. A machine with a coordinator and ranks was destroyed, and replaced by an empty one. Six seconds
   after that one started, another coordinator was killed, so the majority needed the new one.
4. The leader's clock went an hour ahead and a worker machine's an hour back. Then a worker was
   killed, and the job was stopped.

The checker found that all 664,264 contributions and 605,159 results kept every promise, and
`verify` passed. We took the two known hours off the skewed records' times, so that it could run
with `--skew 0.1`. The recorder of `status` answers failed to start there, because `samestep` was
not installed as a command. So on separate machines only what workers saw was checked.

## A test that failed once

`test_a_leader_with_a_full_disk_gives_way` got the right model, but found no word of the full disk
in the log. The coordinator logged it only after a second of waiting, and the job had become quick
enough to finish first. A disk's error is now logged at once.

## Two tests whose fault could come too late

Each failed once in a whole run, with a right result, because the job ended before the fault reached it.

- The test of a lock that is taken late sent SIGTERM and at once let a job take its last ten steps. That job now
  has no end of its own.
- `test_train_under_random_faults` pauses an agent for up to 7 s, and strikes nothing else meanwhile. Under `balance`
  the other machines took the last 33 steps in that time, so the loops were never changed. The first job's bits
  are still compared. Only if that fault was never sent does a job four times as long meet the same faults. A first
  version did so whenever the fault had not struck, and an independent review found that it would hide a lost stop.
  Holding the job until every fault has been sent would be stricter still, and is not built.

## A full disk that did not stay full

`test_with_every_disk_full_the_job_goes_on_but_cannot_finish` failed about once in 40 runs, because the job
finished. It was right to: it had saved four checkpoints before the disks were filled, and pruning one of them
made room for the last. The test now holds those files open, so that pruning frees nothing. Its job, its fault
and its assertions are the same, and it passed 120 runs of 120.

## Tests that had been eased

| Test or allowance | Verdict |
| --- | --- |
| The power loss that waits for the spare's claim | Restored. The wait hid `11-wiped-spare-changes-world-size`, which is fixed. The test now also runs with the claim deleted, which is the worse side of the old race every time |
| The checker's lone survivor | Narrowed from 64 passes to the very pass of the fault. The rest stands, as does the case of `balance`, since `07-lone-survivor-drift` is open |
| The simulator's time for a replay from the origin | Stands. Under `--recover origin`, growing back must run every step again. Only those steps get more time, and only once |
| The bound on bfloat16 compression, 0.44 for 0.38 | Stands. The old bound was Zstandard's. The coder that replaced it gives 0.421 on the wire, and the test of every bit is separate |
| The checker's proof by slot 0 | Stands. It is the documented proof of a new worker, allowed only to one that also begins that step as another rank. Its inputs and results are still compared |
| The checker's wiped checkpoints | Stands. A kept checkpoint may be missing only where the test itself destroyed the last copy, and one that loads must be right |

## Tests that counted on a quick start

Three tests asked that a job print nothing, or one line, on standard error. A job prints a line of progress after five seconds, so one of
them failed on a busy machine. They now leave out the lines of progress, and ask the same of all others.

## Tests that followed the fixes to lone survivors and to the Slurm script

- `test_a_slow_copy_of_the_state_outlasts_every_time_out` waited for a restore at step 5. Its two machines leave a lone survivor, so the same
  bytes now go over the same link as the state of step 4.
- `test_slurm_requeues_a_stopped_job_only_at_its_time_limit` now gives the warning that Slurm gives near the limit.
- `test_the_manuals_loop_stops_early_and_keeps_the_best_model_through_a_kill` had 120 s for 8,500 steps of two workers, whose steps are now
  slower. On a machine with twice its load it ran out at step 5,734, at a steady 55 steps a second. It now has that patience for each of three
  stretches, so it allows more time in all. Its job and its assertions are the same.
