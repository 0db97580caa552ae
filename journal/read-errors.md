# Read errors that pass

Three seconds of I/O errors on the corpus ended a job in under one. A worker that cannot read
crashes, its replacement starts at once, and three crashes at one step stop the job. Quick recovery
had made the job less patient.

Pausing between restarts would have slowed every other recovery, and still cost a replay. So the
reader itself tries again, with pauses that double up to a second.

- **Which errors.** All that the system reports, since file servers fail with many codes. A missing
  or forbidden file is waited for only if this reader has read before. Otherwise a wrong path, the
  commonest mistake, would take most of a minute to be reported. Wrong bytes are never waited for.
- **Files are opened again** for each try, since a stale descriptor stays stale.
- **Only the step that needs the records waits.** The thread that reads ahead tries once. It has two
  stretches queued, so waiting there too would triple the time before a lasting error is reported.
- **How long.** It must be well under the 60 s deadline, or the rank is replaced as hung and the
  stop does not name the file. The first choice was 20 s, on the guess that a lasting error would
  stop the job after three times that. It took 84 s: all ranks died together, so the job replayed
  from a checkpoint, and the three crashes were counted at that earlier step. It is now 15 s.

That same trial showed the name of an internal exception class in the job's last message, where the
manual promises `DataError`. The reader now raises exactly that when it gives up.
