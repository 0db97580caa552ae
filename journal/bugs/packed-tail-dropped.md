# `index` dropped the rest of a packed file

**Found by.** an independent test of the data connectors.

**How it showed.** An `.xz` or `.bz2` file of four streams gave 1,000 of its 4,000 records, with
exit 0, if the second stream was damaged near its start, or if sound xz padding came before it. A
`.gz` file with one member zeroed gave 3,000.

**Cause.** Python's `bz2.open` and `lzma.open` take an error in the first chunk of a later stream
for junk after the end, and report a normal end. `gzip.open` skips any run of zeros. Nothing checked
that the packed file had been read to its last byte.

**Fix.** The four file readers are gone. One loop in `data/compression.py` drives each library's
decoder for a single stream, and decides itself what may follow a stream: the file's end, another
stream, or a few zeros. Zeros count as padding only if they are too few to have been a stream with
content: 32 for xz, 20 for gzip, none for the others. A packed tar may end in any number, since tar
pads its packed output and marks its own end.

**Test.** `tests/data/test_every_byte.py`: `test_a_later_stream_is_read_or_refused` and
`test_framing_between_streams_is_skipped`. zstd's reader passed both before the change.

**Cost.** A sound file with longer padding, or with junk after its last stream, is now refused by
name. It has to be decompressed first.

**What else was tried or weighed.** Following the xz specification to the letter, which allows any
multiple of four zeros. Every xz stream has such a length, so a zeroed stream is valid padding, and
its records would be lost in silence.
