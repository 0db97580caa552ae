# A slow transfer on a socket was taken for idleness (mended for TCP connections that last)

**Found by** an independent test of the fix of `silent-work-taken-for-hang`.

**How it showed.** After a stop, a thread that sent 2 MB a second was killed after one deadline. The same bytes to a file got their time.

**Cause.** Linux leaves `send` and `recv` out of `/proc/PID/io`.

**Fix.** The agent asks the kernel for the counters of all TCP connections, as `ss` does (`system/tcp_traffic.py`). If enough has moved,
it finds those of a worker that looks idle among the descriptors of its process group.

Two other ways were only reasoned about. The machine's own counters would count heartbeats and every other program. To borrow the
worker's descriptors for `TCP_INFO` takes `pidfd_getfd`, which containers often forbid.

**Test.** `tests/system/test_effort.py`.

**Cost.** One query a second, only while a machine is silent or a program is ending. A hung worker with a busy connection now gets ten
times as long, as one that writes a file does.

**Still open.** A connection's counters go when it closes, so one that opens and closes between two readings is not seen. UDP and Unix
sockets have no such counters. The expected failure is in `tests/open/test_repeats.py`.
