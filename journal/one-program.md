# Every worker runs the program that the job was started with

## The problem

A replacement worker read the script from disk. We edited one constant at step 5, as anyone who
prepares the next experiment would, and killed a worker at step 40. The job exited 0 with 4.94, where
the unbroken one gave 1.00. The two ranks ran two programs, and agreed on every sum.

## Options

None of the rejected ones was built. Each fell to a program that we could name.

**Compare digests, and stop.** That is safe, but it turns a `git pull` on the second day into the end
of the job at its next fault. It remains as the check between machines and between runs.

**Copy the script's folder at the start.** The folder often holds the data and the run itself, modules
may lie outside it, and `__file__` would change under programs that find their files by it.

**Read ahead whatever the script imports, by parsing it.** That would also protect a spare, which has
run nothing yet. But a program that writes a module and then imports it would get the copy left by
its last run, silently. So a file is kept only once the program has really asked for it.

**Keep each file as it was first read.** We chose this at first. The copies are lines in a memory file that
`run` or `launch` makes and its agents and workers inherit. A folder on disk would have needed
cleaning up after SIGKILL, and a rule for telling a restarted agent from a resumed job. Inheritance
tells them apart for free. Workers append without a lock: the first line about a path wins, and each
reads back after it writes.

## What else had to be pinned

- The import hook is on `SourceFileLoader`, not only on `sys.meta_path`, because configuration
  libraries load files by path and never ask a finder. A finder is needed as well, for a package that
  has been moved away.
- `linecache` gets the kept lines. TorchScript compiles what `inspect.getsource` returns, so
  otherwise an edit would have reached the compute by that way.
- `.pyc` files are passed over. One is trusted by the source's size and its time in whole seconds, so
  it need not be of the bytes that we digest. The price is that each worker compiles its own modules.
- A second load of one module in one process reads the disk. Otherwise a program that rewrites a
  module and reloads it would get the old one.

## One rule for own code

The template asked whether a module lay under the script's folder, and the crash reports asked whether
it lay outside Python and `site-packages`. They disagreed about a project on `PYTHONPATH`. The second
rule stays, since missing a module gives a wrong model, and counting one too many costs a compile.
Under it a `pip install --target` of torch would have been the program's own, so a folder that holds
`.dist-info` records counts as installed, unless the script is in it.

## Copies at the launch, after all

A first read can come days after the launch: on a spare, or for an import inside a function. Four bugs
came of that, three of them a wrong model with exit 0. So we now do read ahead by parsing, and had to answer the
objection above.

| Way to tell a module that the program made from one that its user edited | Why not, or why |
| --- | --- |
| Stop whenever a file differs from its copy | Safe, but the manual promises that files may be edited |
| Watch what the program opens for writing | Kept, by an audit hook. It misses a tool that the program runs, such as `protoc` |
| A change between any worker's start and its `join` is the program's | [It ran an edit](bugs/edit-in-a-workers-start-runs.md) |
| The same, but only in the first start, and after the program has run another | Kept. On a spare, an edit then differs from the job's digests, which stops it |
| A change while a process that the program has started is running | That could be either, so the job stops and names the file |

Sending a spare the files was never an option, since an agent is sent no code. Sending it the ledger's names would cover
folders that the program adds to `sys.path`, but an edit could still come first. Since a needless copy does no harm, the
launch looks for unknown names in the folders around the script instead. An edit of any other module stops the job by name.

The same hook digests files that are read before `join`. At first those were only small texts, since a
program's own `torch.save` is written from C: see [the bug](bugs/edited-input-unseen.md). Files that a library opens count only if they lie with the
program, outside hidden folders, or a rotated credential would stop a job. Elsewhere, one that is no small text counts if the program spells its path or its folder's.

## What it misses

Files that are opened without libc, variables, installed libraries, compiled extensions, and interpreters that the
program spawns. The proof that a restored worker gives is what catches those.
