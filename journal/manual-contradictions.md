# Where the manual contradicted itself, or promised less

An independent reading of the manual at d97963f listed 16 pairs of statements that disagree, and 32 places that promise less
than the README. Each was read again against the code, once most bugs were fixed. None needed a change of code: either a fix had
made the stronger statement true, or one page left out a case that the other named.

## Contradictions

| | Subject | Verdict |
| --- | --- | --- |
| K1 | Waiting for a leader | The job waits with no limit. Only a `launch` that reaches no coordinator at all exits 69. Removing that was weighed: a host that missed the job's end would wait for ever, and hold its allocation |
| K2 | The remedy for 69 | A majority, or all at a first start and after all have rebooted. The table of stops lacked the second |
| K3 | Edits and spares | The stronger holds since `40-spare-reads-edited-module`: spares run the launch's copies |
| K4 | Digests of 0.2.0 | The changelog's first line now points to its own exceptions |
| K5 | "Time and nothing else" | True of the digest and the model. The sentence now names the two cases from further down its page: shrinking without `slots`, and side effects. The exit 2 is gone from the page |
| K6 | Full disks | Only a periodic checkpoint may fail. The page now lists those that end the job |
| K7 | A missing object | Of the corpus, it stops the job. A missing checkpoint falls back |
| K8 | Whether a resume replays | It does if it has a checkpoint below its last commit |
| K9 | When the self-test runs | With several ranks, in a replay from a checkpoint past step 0. All three pages now say both |
| K10 | `--recover origin` | The README no longer says "always". A guard of `step.replayed` is the program's own request to skip |
| K11 | An agent's exit codes | 70, 71 and 130 are the agent's, and 69 is only `launch`'s |
| K12 | Shrinking | The option's row left out `balance` |
| K13 | How long a resize holds | Until the next stop, which a run confirmed. The "sizes" that a resume waits for are workers for each machine |
| K14 | Stored sums | True for named calls and for up to eight results. The rest is a known issue: storing all would make the ledger grow with the ranks |
| K15 | A pass runs once | In each worker. A replay has new workers |
| K16 | The exit code of `status` | 0 for any state of a run that it can read, and 69 with no leader |

## Weaker promises

| | Subject | Verdict |
| --- | --- | --- |
| W1 | Mixtures repeat records | What the user asks for. The early repeats were bugs, and are fixed |
| W2 | Unused tokens, `--skip` | A limit, and a request |
| W3 | The ledger has no ids | A limit. They follow from the step's number |
| W4 | What `index` cannot see | A limit |
| W5 | Side effects | A limit: a killed process's own are lost, and the log says so |
| W6 | A resize without `slots` | A request. The unasked changes of size are fixed |
| W7 | Threads and the hash seed | Fixed for plain `python`, but for `plain-python-keeps-hash-seed`, a limit. Libraries and CPUs are a limit |
| W8 | Searches are no proof | A known issue |
| W9 | Unchecked states | Fixed for followers and `--until`, and gone. The lone survivor is a known issue. A last checkpoint with no step after it has nothing to be checked by |
| W10 | Guards under `--recover origin` | As K10 |
| W11 | Caches and hooks | Hooks now count as carried data. Caches are a limit |
| W12 | Flipped bits in memory | A limit |
| W13 | A last `eval()`, a guarded checkpoint | Fixed by `38` and `37`, and gone |
| W14 | Calls that run twice | Now a known issue, `calls-repeated-without-fault` |
| W15 | Covers under `balance` | What the option is for |
| W16 | The loss of all machines | The contract: the last second or two are run again, with the same bits |
| W17 | One coordinator | A request, and a limit |
| W18 | An initial state that cannot be repeated | A limit: nothing is left to rebuild it from |
| W19 | One job twice on a store | Fixed by the lease, and gone |
| W20 | Plain `python` starts a new job | Meant. `SAMESTEP_DIR` resumes |
| W21 | `replay` needs the program | A limit |
| W22 | All coordinators after a reboot | A limit: none can know that its disk is current |
| W23 | Hangs | Fixed by `31`, `32` and `33`. One stale sentence on evaluations is removed. What is left is now a known issue: `waits-without-limit`, and an agent on a hung disk |
| W24 | No spare, or repeated crashes | A limit |
| W25 | What is not covered | A limit, but for the wedged newcomer of `waits-without-limit` |
| W26 | Stops | A stop in a replay now saves, and that sentence is gone. The rest are limits |
| W27 | A late agent resumes the job | Fixed by `30`. Agents that are started by hand still rely on the date, as the manual says |
| W28 | No compaction | A limit |
| W29 | The batch in the block order | A limit, refused by name |
| W30 | Security | The relay, and guesses by a mere caller, are fixed. Altered vectors, taken names and locks, and floods are now known issues, with no test. No encryption and no sandbox are limits |
| W31 | Never run | Still true, and still said. See [the reading of the device code](devices.md#a-reading-in-place-of-a-run) |
| W32 | Upgrades | Limits, each with its step in the changelog |

## The second reading

An independent reading of 0.5.0's manual listed 14 more. None was settled by a change of code made for it. Its 20 weakened promises have [verdicts of their own](inventory-verdicts.md).

| Subject | Verdict |
| --- | --- |
| Waiting for a majority | Ten minutes, and both pages say so. The stronger promise is not back: a host that missed the end would wait for ever |
| A late agent or `launch` | An agent exits with its run's code. A `launch` with no agent yet may wait. A fix for hosts with seats [was taken back](bugs/late-seat-host-misses-a-stop.md) |
| A machine that comes after a failure | The page now names its one exception |
| States that differ | Exit 4, unless one machine is outvoted. All three pages say both |
| The checkpoints' disk | The bound counts all six that may be kept |
| Trainer programs "as they are" | They need the mixin, and the changelog says so |
| A callback's attributes | They survive as other carried data does, with its known issues |
| "And nothing else" | Rule 1 names the carried data |
| Three exceptions | Four |
| Other numbers of workers | The README's opening names `slots` |
| Each record once | The README names mixtures. `fork --skip` is the user's own request |
| Ranks under `balance` | What the option is for. Each slot's records and the sums stay fixed |
| Final commits | With a pool's lost coordinators, steps run again with the same bits. `adopt` is the user's own request |
| Older releases | The changelog says that any may come straight to this one. An independent test resumed all five, with a kill |
