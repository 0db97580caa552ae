# A JSON document or a file of CR lines became one record

**Found by.** an independent test of the data connectors.

**How it showed.** A pandas document named `a.jsonl`, and a text file with one LF line before 1,000
CR lines, each gave the 1,000 rows as one record.

**Cause.** The test for a document applied only under the ending `.json`, and the test for CR only
to the first line.

**Fix.** Both tests now apply everywhere. A file of one line is a document under any ending, unless
other shards show records with such a field. Every line is searched for a lone CR. The file is
refused if a line has over 15, or has one and no LF, or if a piece of the file has as many as it has
records.

**Test.** `test_a_json_document_is_refused_under_any_ending` and
`test_lines_that_end_in_a_carriage_return_are_refused_anywhere`, in `tests/data/test_every_byte.py`.

**Cost.** One more pass over each chunk of text, which was not timed. A corpus whose every `.jsonl`
file is one record that mostly holds an array needs `--format text`, which gives the same bytes.

**What else was tried or weighed.** Refusing every lone CR: scraped text has stray ones, earlier
releases kept them in their lines, and no option would let such a corpus in. Dropping only the
`.json` condition refused a shard of one record with a large optional field, which an existing test
caught.
