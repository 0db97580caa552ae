# Preparers got each other's answers over a Unix socket

**Found by.** It was noted as a limit of a fix, and then reproduced on real processes.

**How it showed.** Four preparers asked an echo server over a Unix socket that was opened before the
loop. They read each other's answers. In one run the job exited 0 with 2.25 where 12 is right.

**Cause.** Preparers are forked. Only TCP connections were cut in them, for the sake of queues and
loggers. See `preparers-share-file-offset`. Datagram sockets and pipes from a child had the same fault.

**Fix.** With several preparers, none reads from a socket or a pipe that it has inherited. A connection
looks closed, and a pipe cannot be read. A datagram socket becomes a new one with the same peer, so a
logger still sends, and answers come to the right process. `multiprocessing.Queue` only writes to a
pipe, which stays possible. The error says what to do.

**Test.** `test_two_processes_never_ask_over_one_unix_socket` and the two after it, in
`tests/interface/test_prepare_beside_the_program.py`.

**Cost.** A logger on a Unix stream must connect anew, and a duplex `multiprocessing.Pipe` fails.

**Other ways.** Letting writes through and failing only reads would spare those, but the worker would
then get the answers to its preparers' requests.
