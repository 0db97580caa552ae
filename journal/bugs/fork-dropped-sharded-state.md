# A fork went on without the sharded state

**What happened.** A fork of a sharded job was run with `shard=False`. It trained on with new moments, and exited 0. No release had this.

**Cause.** The cut was checked only if the program declared one. A resume fails its replay, but a fork at a checkpoint has none.

**Fix.** The leader commits no step of a sharded job whose votes name no cut.
