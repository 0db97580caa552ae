# The loser of an exclusive write took the store for broken

**Mended.** Three machines of a pool began together on SeaweedFS. The two that lost the claim tried for 15 s, and then logged that the shared folder had failed.
s3fs gave them `EINVAL` for the store's 412, where `FileExistsError` was expected. Earlier callers read the file first, and so seldom met that.

After such an error the object is now read, and if it is there the write has lost. `tests/stores/test_exclusive_writes.py` has the case.
