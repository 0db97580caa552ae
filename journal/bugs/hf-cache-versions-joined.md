# The revisions or configurations of a Hugging Face cache were joined

**Found by.** an independent test of the data connectors.

**How it showed.** A dataset's folder with revisions of 50 and 60 rows gave 110 records. So did the
hub's `snapshots` folder.

**Cause.** Each cached version was described alone and never compared with another. `snapshots` was
recognised only from its parent.

**Fix.** A description says which dataset it is a version of, and `index` asks if one choice of
files spans two of them. Metadata is sought above a named `snapshots` folder too.

**Test.** `test_a_caches_revisions_and_configurations_need_a_choice` and
`test_the_hubs_folder_of_snapshots_gives_one_revision`, in `tests/data/test_metadata.py`.

**Cost.** To join configurations on purpose, name each one's folder.
