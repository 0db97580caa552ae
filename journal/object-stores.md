# Object stores

## The problem

Teams keep corpora and checkpoints in S3, and samestep refused every URL. A request takes about
30 ms, where a read from the page cache takes 5 µs, and a store has no rename, no lock and no
`fsync`.

## Checkpoints and the history

The shared folder was already made of immutable files whose names hold their digests, so it needed
little. `system/stores.py` has a `Url` with the eight methods of `Path` that this code uses. Three
places tell the two apart: a write needs no draft, a claim is a conditional PUT, and there is no lock.

Options that lost, on reading their code and not by measurement:

- **`universal_pathlib`.** It would have saved the class. But its errors are each store's own, while
  all our callers catch `OSError` and print `strerror`, so it needed a wrapper of the same size.
- **fsspec's file objects for writing.** Leaving their `with` block by an exception closes the file,
  which completes the upload with whatever has been written. One `pipe_file` call cannot do that.

fsspec caches listings by default. That must be off, since other machines write to the folder.

## The corpus

A full shuffle makes each record a request, and a second one for its entry in the table. At the
target that is 53,000 requests a step. So lines, tokens and tar get the block order too, by
`index --in-blocks`. It is a property of the manifest, not of where the files lie, so moving a corpus
to a store never changes a job's bits.

The cache had to be bounded, shared by a machine's workers, and safe when any of them is killed.

| Option | Verdict |
| --- | --- |
| fsspec's `blockcache` and `filecache` | They have no bound on their size |
| A file for each page, pruned by age | Every worker would scan the folder, and the bound would be loose by the number of workers |
| One file, with one place for each page | It needs no lock or scan. But at a load of a quarter, 22% of pages share a place, and each such pair would push each other out at every one of their 128 records |
| The same with eight places to choose from | Chosen. At that load about one set in 4,000 overflows |

A page's checksum is seeded by its key, so one comparison covers a race, a torn write and a wrong
page. A wrong record empties the cache, or it would go on serving bad bytes after the object is mended.

## Measurements

`benchmarks/data/stores.py`: 400,000 documents of about 2 KB, 4 workers of 52 records and 8 lanes,
steps that sleep for 100 ms, SeaweedFS behind a relay that adds 30 ms. The machine was busy, with a
load of about 30 on 32 cores. Times are in ms.

| Corpus | Read ahead | Local mean | Store mean | Store p99 | Requests in 400 steps |
| --- | --- | --- | --- | --- | --- |
| Parquet | 512 KB | 121.1 | 119.9 | 170 | 369 |
| Lines in blocks | 512 KB | 118.9 | 139.7 | 327 | 820 |
| Lines in blocks, after the first 20 steps | 16 MiB | 120.8 | 117.3 | 147 | 593 |

I had expected the existing read-ahead to be enough. But all lanes begin their next blocks in the
same step, so a worker wants 32 MB at once, with four steps' notice. The two rows for lines are not
quite alike, since the first also counts the start. That start was slow: the first 20 steps
took 8.9 s against 2.5.

## The slow start, and ten times the size

I had blamed the start on the read-ahead, which doubles from one step. A trace of one worker showed
another cause: it asked for a block's pages as their records came up. The test server takes about
100 ms of its own for any request on a busy machine, whatever the length, so requests are what count.

| One worker's first 24 steps | Requests | Waiting |
| --- | --- | --- |
| Only the pages that hold wanted records | 114 | 2.4 s, over four steps |
| Gaps of up to 2 MiB are bridged (`experiments/bridged_gaps.patch`) | 56 | 1.4 and 2.3 s |
| The whole of each new block (chosen) | 18 | 1.1 and 1.3 s, all in the first step |

The benchmark's "first 20 steps" begin at the first commit, so they leave out that first wait. They
fell from 6.7 s to between 2.2 and 2.4 s, where the local disk takes 2.2.

Then I tried ten times the records, and ten times the batch: 4 million and 520 for each worker. The
store was 26% slower than the disk for lines, and 21% for Parquet. Two limits that suit a core's
cache still applied to a store: 2,048 records, and one block's rows. They left four steps' notice
and one. Now only the 16 MiB apply. Each figure below is one run's mean step in ms, with disk and
store run in turn, at a load of 40 to 60 on 32 cores.

| Corpus | Disk | Store | The store's worst step | Its first 20 steps, s |
| --- | --- | --- | --- | --- |
| Lines | 111.4, 111.6, 109.8 | 112.4, 111.8, 110.1 | 241 | 2.2 to 2.4 |
| Parquet | 112.8, 113.1, 112.9 | 113.3, 112.3, 108.6 | 239 | 2.3 |
| Lines, ten times | 114.5, 112.8, 113.7 | 116.8, 128.9, 117.4 | 919 | 4.9 to 6.2 |
| Parquet, ten times | 117.0, 113.1, 112.2 | 134.8, 111.4, 115.6 | 1,226 | 2.4 to 7.4 |

The medians are within 4%, but one run in three at the larger size was 14 or 15% slower. The four workers
then want 128 MB in one burst, through a relay in Python that shares the busy cores. I did not separate
the relay's share from ours.

## Not done

`samestep index` cannot read from a store. Discovery walks folders, follows links and maps files, so
that is a piece of work of its own.

## A test that failed once

One run of the whole suite failed while it uploaded its corpus, with `InternalError` from SeaweedFS.
The server's log had such errors in 31 of 31 starts, and the client's retries usually outlasted them.

I guessed that the first writes raced with the making of the bucket's volumes. But one write ahead of
the rest changed nothing, and neither did asking for one volume in place of seven. The master says
why if it is asked directly: once it has a volume, it "warms up" until 15 s after its election. The
tests' server now waits for that to end, and 24 of 24 starts logged no error.

The same trial showed a second fault, once in 32 starts. The server's ports were released before it
had bound them, and another process took one. They now stay reserved.
