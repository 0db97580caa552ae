# A sound Parquet file was refused as several joined files

**Found by.** an independent test of the check for joined files, which had caused it. No release had
it.

**How it showed.** A file with a page index and `PAR1PAR1` in a string was refused.

**Cause.** Those bytes anywhere between the last column and the footer counted as a seam. The page
index lies there, and quotes each page's least and greatest value.

**Fix.** They count only after what ends a footer: Thrift's closing zero, and a length that fits in
the file before it.

**Test.** `test_a_string_in_a_page_index_is_no_seam_between_files`, in
`tests/data/test_every_byte.py`.

**Cost.** None was measured. A binary value that imitates all 13 bytes is still refused.
