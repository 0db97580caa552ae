# A refused resume changes nothing

## The problem

A user raised `steps` on a finished job whose schedule follows it. The replay rightly gave other
bits, and the job stopped. But the ledger had recorded the new program before that replay. So the job
was "failed, 20 of 30", and the first command was refused too, for lowering the limit. No command ran it.

A wrong seed, or a script with a typing error, also turned a finished job into a failed one.

## Options

| Option | Why not, or why |
| --- | --- |
| Record the program only once it has proved itself | A new leader must know which program the replay runs, and the limit decides where the replay ends |
| Append the old program again before the halt | For a moment the job is finished under the old limit, and the refused workers would run their export |
| A flag in the halt | Jobs that are stuck already would stay so |
| The history takes the program back | We built this one. It stores nothing new |

The history remembers the program that last committed a step. A new one is compared with that, so an
extension that was interrupted can be taken back too. A halt for a failure restores it. If the job
had finished or stopped, and the run was refused, that earlier halt stands again, while `last_halt`
still gives the command its exit code.

An older release wrote no second `Start` when the refused program was run again and then succeeded.
So a commit always belongs to the last `Start` in the ledger, and the restored program is recorded
anew when it runs. A test of such a ledger found that our first version left it marked as finished.

After other bits, a young job replays from its first step, which may rebuild what `state` lacks. That
doubt now falls only on the changed program. The old one resumes from its checkpoint.

What cannot be undone is whatever the refused program wrote itself, before its replay failed.

## `step.replayed` in `replay` and `fork`

In a resume, a pass that evaluated runs with `step.replayed` false, since some programs change
`state` under that guard. In a rerun, that overwrote a finished job's model with an older one. The two
kinds of program cannot be told apart before the pass runs, and trying one way and then the other
would still write. So in a rerun it is always true. A program that changes `state` under the guard,
against the manual's rule, now fails `replay` with a message that names this cause, and loses nothing.
