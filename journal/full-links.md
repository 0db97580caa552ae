# Slow is not broken

## Problem

With two zones and 1 Gbit/s between them, 512 workers made two steps in 100 s, and kept reporting
"cannot reach". It shows on one machine. `experiments/full_link.py` puts 8 agents in each of two
network namespaces, with a `tbf` queue between them, and sums 8 MiB in the direct exchange. At
25 Mbit/s the wire needs 22 s a step. Three steps took 35, 43 and 49 s, three attempts were aborted
with "Connection timed out", and the vector crossed 13 times a step instead of 8.

There were four separate causes.

1. **`TCP_USER_TIMEOUT` is not what we took it for.** As we read the kernel, it counts from the
   first retransmission of a run of losses, and not from the last acknowledgement. With our own test
   for progress in its place, the same run had no abort.
2. **BBR does not slow down when it loses packets.** `ss` showed a quarter of the bytes sent twice.
   Without the aborts, which had at least made new connections, one step then took 79 s.
3. **One connection can lose every try for 10 s** while the link is busy carrying the others. At
   5 Mbit/s with a queue of 100 kB, that aborted every attempt.
4. **The leader took the longest wait of any machine for the whole job's.** A machine that had long
   had its part made "nothing moved" true, and made a rank late the moment that its slow copy of the
   state had arrived. Progress was also counted in whole chunks and pieces.

## Options

Seconds for each of the first steps, one run each, on a busy machine. The kernel's default is BBR.

| Way | 25 Mbit/s, 8 MiB | 5 Mbit/s, 2 MiB, short queue | 100 Mbit/s, packets of 60 kB |
| --- | --- | --- | --- |
| The wire | 22 | 28 | 5.4 |
| Before | 35, 43, 49; 3 aborts | not run | 8.4, 6.6, 4.9 |
| Dead only if nothing is delivered | 79, then over 70; in another run 29, 32 | No step; 10 aborts in 2 minutes | not run |
| The same, with CUBIC from the start | 24, 23, 18 | not run | not run |
| New connections test the way, and tries are at most 1 s apart | 34, 43, 41 | No step in 130 s, and no abort | 6.9, 7.6, 5.6 |
| The tests, and Reno once a tenth is sent twice | 24, 23, 18 | 31, 31, 24 | 6.8, 6.3, 5.2 |
| **All three** | 23, 23, 18 | 30, 30, 24 | 8.0, 7.3, 4.9 |

From the third step on the chunks are compressed.

## Choice

- `transport/watch.py` reads `TCP_INFO` twenty times in each time-out. A connection is dead when it
  has had bytes to send and has delivered none for all that time, so a cut is found as soon as before.
- From a fifth of that time on, new connections are tried to the same address. One that delivers
  [a full packet](bugs/large-packets-named-late.md) gives the stuck one more time, up to about three time-outs in all.
- A connection that sends a tenth of its packets twice changes to Reno, until it has long lost none.
  BBR stays elsewhere, because it was faster on a clean network ([pacing](pacing.md)) and bears
  random loss. Reno is the one algorithm that every program may choose. At first the sample was 64 KiB
  and the change was for good. With packets of 60 kB one loss would then have decided, and in an hour
  every connection has one.
- The cap on the pause between tries gained nothing that we could measure. It stays, at 2 s so as to
  be above a full queue's round trip, because it bounds the wait after a cut has healed.
- A new view resets its old connections. Closing them had left the kernel sending their old bytes.
- Any byte of a chunk or of a state counts as progress. A job is stuck only if every machine is, and
  a rank's deadline runs only while its machine has a busy rank.

We did not build a window of our own that follows each connection's measured rate. A buffer of a
few packets waits for delayed acknowledgements, measures a low rate, and so would never grow again.
Keep-alive probes on an idle second connection would need no code, but they ignore the bytes that
the first one delivers.

## Bytes in flight

The budget of [pacing.md](pacing.md) was 4 MiB for a machine, in equal shares. Now a peer's share
follows the bytes that the plans send it, and is multiplied by its shortest round trip over 2 ms.
With 4 agents on each side of a relay that delays packets, and 32 MiB, the median step took:

| Round trip | Before | Now |
| --- | --- | --- |
| 0.2 ms, where the relay's CPU is the limit | not run | 770 ms |
| 30 ms | 1,090 ms | 620 and 650 ms |

A connection that is made while the queue is full measures too long a round trip, and gets too large
a share. Reno is what holds it back then.

## Wrong guesses

- That the aborts came from connections that really stood still. At 25 Mbit/s none did.
- That removing the aborts would be enough. It made the job slower.
