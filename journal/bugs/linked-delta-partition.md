# A Delta partition behind a link was indexed with its removed files

**Found by.** an independent test of the data connectors.

**How it showed.** A folder with a link to a partition of 40 live rows gave 90 records.

**Cause.** Metadata was sought only along the paths by which files were found, and a link's path
never passes the table's root.

**Fix.** Each file is also looked at under the path that each link on its way leads to, whether that
links a folder or the file. What the metadata there says is translated back to the paths that were
found. So the log's files, its partition values and the refusal of Iceberg all apply through links.

**Test.** `test_a_delta_partition_behind_links_is_as_the_log_says` and
`test_a_link_keeps_a_partitions_type_and_a_tables_refusal`, in `tests/data/test_metadata.py`.

**Cost.** One `lstat` for each file. Links to the files of a refused table no longer get round the
refusal. Naming the files still does.
