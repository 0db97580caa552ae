# Output, logs and open files

Three faults came from the machine around a job, each reproduced with a real job.

## A full disk under the log ended the job

The launcher's line of progress raised `ENOSPC`. It had a guard for a broken pipe only, and the
closing line and Python's own last flush had none. A guard at each write would miss the next write
to be added. So each long-lived process replaces its two streams once, by ones that drop what they
cannot write (`system/streams.py`). Short commands keep Python's, since `status --watch | head` must
end. A stream that was closed is opened on `/dev/null`, or the ledger might have been given its number.

`RUN/logs/` could bring the fault back in two ways. It can fill the ledger's disk, so a file is cut
at 32 MiB and one old part is kept. And its disk can hang. Our first version appended from the
agent's own thread, which would have turned a hung checkpoint disk, that a job survives, into a silent
machine. One thread now writes all logs, and what it cannot keep up with is dropped.

## A progress bar showed only when it ended

The agent passed on whole lines, so that the lines of two ranks never mix.

| Option | Why not, or why |
| --- | --- |
| Pass on each read at once | `print` writes its text and its newline apart, so lines would mix |
| Take a carriage return as a line's end | tqdm writes it before the text, so the bar would always be one step old. Dots would never show |
| Show an unfinished line after half a second | We built this one. Another rank's line ends it first |

## `ulimit -n 1024` killed the agent, which blamed memory

Each large contribution is a file in memory, and the agent kept a descriptor for each: 1,120 for 8
workers of 140 layers, beside 140 results. It needs a descriptor only to pass memory on, and never
passes on a contribution. So it now closes them once mapped, and that job finishes. The count no
longer grows with workers times layers.

When descriptors do run out, a restart cannot help, so the launcher stops at once and names the
limit. Trying many workers found a hang: a child whose `pidfd_open` failed was waited for for ever.
