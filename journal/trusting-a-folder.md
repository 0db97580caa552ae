# Whose folder may choose the code that runs

**Problem.** `replay` and `fork` ran a folder's [stored program](editions.md) after a notice, with no time to act on it. `fork` sounds like a copy, so
nobody expects it to run anything. Tests on real processes, with a second home standing for another user, showed three ways for a folder to choose code:

| Way | Since |
| --- | --- |
| The source in `programs/` | This release's editions |
| The recorded command and directory, which can name a script that came with the folder, or any on the machine | Earlier releases |
| A checkpoint's carried data, which can put a `partial` of any loaded function into a variable of the user's own script | This release's carried data |

**Chosen.** When a job accepts a program, its agent leaves two empty files in the user's home. Their names are digests of the job's id, directory and command, with
and without the source. A rerun needs such a note before it runs the recorded program, or else `--trust`. The notes are written on a thread of their
own, so a home that hangs or is read-only costs a job nothing.

| Option | Why not |
| --- | --- |
| The folder's owner | Whoever unpacks a download owns it, and an object store has no owners |
| Refuse only source that differs from the disk | It closes the first way alone |
| Allow a script in the current directory | An archive can bring that script along, and paths such as `/workspace` are easy to guess |
| Always ask for `--trust` | Every `replay` of one's own job would need it, and a flag that is always typed states nothing |
| A key in the home, and a signature in the folder | The signature would have to follow the job through moves and new shared folders, and outlive a deleted `programs/` |
| A list of the functions that carried data may name | It would refuse programs that work today. The data also sets `os.environ`, paths and any attribute, so the list would prove little |

None of these was built, so there are no figures.

**A wrong guess.** I first took it that naming one's own script was safe, as the manual said. Reading `state/outside/encoding.py` showed the third way.

**Cost.** A job of an earlier release, or from machines with another home, needs `--trust`. Two empty files stay for each edition of each job.

## A resume

**Problem.** A resume could not ask for the note, since the same command must go on in a new container. So [a checkpoint chose a function](bugs/resume-trusts-the-checkpoint.md) that the user's script called.

**Chosen.** The worker decides, where it restores carried data, so a resume, a replay and a fork have one rule. Data that bears a seal of the user's is restored whole (`storage/seals.py`).
Other data is first decoded on trial, and refused by name unless it is harmless (`state/outside/unsealed.py`). [The manual](../docs/security.md#a-folder-from-someone-else) has the rules.

| Option | Result |
| --- | --- |
| A seal alone | `samestep run` on a volume, in a new container, has nothing that a stranger's folder lacks, since its secret lies in the folder. Any loop with a list of losses would be refused there |
| The rule for harmless data alone | A loop that picks a function could not resume, nor survive a fault, even at home |
| Both | Built. Each of the 44 programs of `tests/programs` was stopped at step 11 and resumed with a new home. 42 went on from their checkpoint. The other two did once hooks and a `defaultdict`'s factory counted as code that the loop calls |
| A note or a code for the whole job | An agent notes a job before its workers restore anything, so a refused resume would make the folder the user's own. A seal is only ever put on what a worker has itself saved |
| Two seals, the secret's and the home's | Equal data would differ between machines with homes of their own, and be stored once for each. So there is one, and the home keeps each secret's key |
| Refuse only functions | A text can be a command, a path, or `LD_PRELOAD` |

Only the third was built.

**A second way in.** A snapshot's links are changes too, lie in its metadata, and could hold any node. They may now name only the state's values.

**A wrong guess.** I first matched an environment variable by its bare name. A loop that assigns `PATH = ...`, as many do, would have let a checkpoint set `$PATH`.

**Cost.** One SHA-256 of a rank's carried data at each save and restore. Files with such data differ between keys, though the digests of steps and states do not. The home keeps 32 bytes for each secret.

**Limits.** The loop's source is matched by words, so two places with one name count as one. Numbers are restored anywhere, since any call may change an array in place.
Iterators' places and sets' layouts are written into the interpreter's memory, and that code has not been tried on damaged input.

## Numbers only

Matching by words [let a stranger set any text](bugs/strangers-text-replaces-an-option.md), so from 0.6.0 data with no seal may hold only numbers. A dict's keys were the one hard choice:
rows such as `{"step": n, "loss": x}` are the most usual carried data. A key is allowed if the loop spells it out, so the stranger writes no text, and only picks among the user's.

`tests/state/test_damaged_loads.py` now damages trusted data at random. It showed raw errors of the decoder, and negative sizes in listings, which are now named as damage.
Reading NumPy's generators showed that a saved index is not checked against their buffers, so `generators.py` checks it.
