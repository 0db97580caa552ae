# Telling the shared folder from its mount point

## The problem

The shared folder was a bare path, and every write made the folders that it needed. So an unmounted share looked like a new, empty one.
[Checkpoints went beneath the mount point](bugs/lost-mount-swallows-checkpoints.md) and counted, [a pool began a second set there](bugs/lost-mount-ends-own-pool.md),
and [a replay went back to step 0](bugs/unmounted-folder-read-as-empty.md).

## The options

Only the last was built, and none was timed.

| Option | Judgement |
| --- | --- |
| Never make a missing folder | The mount point itself is there, so a job whose folder is the mount's root still writes beneath it |
| Look for the run's token before each write | The mount can go between the look and the write. And there is no token between two runs |
| Remember the device | A share that is mounted again may have another |
| One handle, through whose descriptor all access goes | A review of the design proposed this, and it has no gap. But every reader and writer takes a path or a URL, so all would have had to change at once |
| A table of anchored folders in each process, which the lowest layer consults | Kept |

## The design

A process *anchors* the folder when it finds a file that only this folder has: the run's token, the job's claim, or the mark of a pool's set.
From then on the path counts as that folder only if it has the mark, or is the very directory that last had it. The second test covers a token that goes at a halt.

`making` wraps each creation of a file. It checks the anchor first. Afterwards one descriptor must show both the anchor and the new file, so a write that fell into a brief outage does not count.
A listing of checkpoints checks before and after, and a read that finds no file checks too. Each failure is an `OSError`, which callers already took for an outage.

An object store has no anchor, since it cannot be unmounted.

## What is left

- Deletions do not check. Beneath the mount point they find nothing to delete, and the file is listed and deleted later.
- An outage that begins and ends between the two checks of one listing gives one empty listing.
- A process that starts during an outage has no anchor. An agent then writes nothing until it has found the run's token, and the leader looks for that token before it saves the history.
- A listing of the history takes a missing folder for an empty one.
- The folder's lock is an open file. It is taken anew if that file has died with its mount, but not if someone has deleted it.
