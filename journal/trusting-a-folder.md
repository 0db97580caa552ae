# Whose folder may choose the code that runs

**Problem.** `replay` and `fork` ran a folder's [stored program](editions.md) after a notice, with no time to act on it. `fork` sounds like a copy, so
nobody expects it to run anything. Tests on real processes, with a second home standing for another user, showed three ways for a folder to choose code:

| Way | Since |
| --- | --- |
| The source in `programs/` | This release's editions |
| The recorded command and directory, which can name a script that came with the folder, or any on the machine | Earlier releases |
| A checkpoint's carried data, which can put a `partial` of any loaded function into a variable of the user's own script | This release's carried data |

**Chosen.** When a job accepts a program, its agent leaves two empty files in the user's home. Their names are digests of the job's id, directory and command, with
and without the source. A rerun needs such a note before it runs the recorded program or restores carried data, or else `--trust`. The notes are written on a thread of their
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

**Left open.** [A resume](bugs/resume-trusts-the-checkpoint.md) trusts its folder. And a note is of the job, not of each checkpoint, so it also
covers a folder of the user's own that someone has altered.
