# A damaged index

Every record is checked against the checksum in its entry, and that seemed to cover the index too.
It does not. An entry of zeros describes an empty record, whose CRC is 0, so 64 KiB of zeroed index
made 41% of a small corpus read as empty, with exit 0. The wider fault is that an entry vouches only
for itself. Pages that are swapped, repeated or shifted within one file's entries give whole records
under the wrong ids.

At the target the table has 51 GB, and a worker reads 16 bytes of it for each record. So the check
has to work on one entry alone. Of these options, only the last was built.

| Option | What goes against it |
| --- | --- |
| Refuse empty records | It misses moved pages, and Megatron has honest empty sequences |
| Seed each record's CRC with its id | Damage to the index would be blamed on the corpus. The fingerprint is made of those CRCs, and would change |
| A checksum for each page | A page must be read and hashed for each record, in place of 16 bytes |
| Hash the table at a worker's start | 51 GB for each worker, and later damage goes unseen |
| **Mix the stored offset with a hash of the position, the other fields and the table's digest** | The table must be rewritten once its digest is known |

Offsets use few of their 64 bits. A wrong entry unseals to a random offset, which is above 2^48 in
all but 1 of 65,536 cases, and in those must still lie inside its file and match its CRC. So the
message names the index and not the corpus. The digest is in the hash so that entries of another
index of the same files fail too. Sizes and fingerprints are as before.

Sealing took 22 to 24 ms for a million entries. It is done in place, to need no second 51 GB. The
price is that an index interrupted during that last pass starts again.

## Tables that were written before

They have no seal, but they were always named for the hash of their entries. A process hashes such a
table before its first read, at 6 to 9 GB/s from the page cache, and again if its time stamp changes
or an entry is all zeros. For 51 GB that is the fourth option's cost, and we pay it: no cheaper check
sees two swapped runs of pages. Checking that each file's offsets rise would, but a shuffled epoch
soon touches every file, and so reads the same 51 GB. Indexing again gives a sealed table.

One gap remains, for an old table too big for memory: pages that move while a worker runs, with no
change of the time stamp, are seen only by the next worker that starts.

## The cost of a read

A table in memory is unsealed once, so its reads run the same code as before. For one on disk the
check takes 17 µs for 255 records, which take about 700 µs to fetch.

A first comparison with `benchmarks/data/reads.py` seemed to show a loss of 6 to 31%, but the
machine's load had risen from 1 to 12 between the two runs. These are ratios of the new warm rate to
the old, as medians of 11 alternating runs on one core. The load reached 44, and the rows for a table
in memory, where nothing changed, show that the noise is about 10%.

| Table | Tokens, 16 files | JSON Lines, 16 | Tokens, 48,000 | JSON Lines, 48,000 |
| --- | --- | --- | --- | --- |
| Sealed, in memory | 1.07 | 1.05 | 0.90 | 0.93 |
| Sealed, on disk | 0.89 | 0.93 | 0.98 | 1.06 |
| Old, in memory | 1.03 | 1.05 | 0.92 | 1.01 |
| Old, on disk | 0.96 | 0.99 | 1.05 | 1.10 |

`experiments/reader_ways.py` reads entries by hand, so it needs a table with no seal.
