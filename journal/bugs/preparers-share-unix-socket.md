# Preparers get each other's answers over a Unix socket

This bug is open. It was noted as a limit of a fix, and then reproduced on real processes.

## How it showed

Four preparers asked an echo server over a Unix socket that was opened before the loop. They read
each other's answers. In one run the job exited 0 with 2.25 where 12 is right.

## The cause

Preparers are forked. Inherited TCP connections look closed in them, but Unix sockets stay shared,
since queues and loggers rely on that. See `preparers-share-file-offset`.

## The test

`test_preparers_do_not_get_each_others_answers_over_a_unix_socket` in `tests/open/test_gaps.py`.
