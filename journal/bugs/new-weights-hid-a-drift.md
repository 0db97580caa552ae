# The new weights hid one rank's edit

**What happened.** A pass changed sharded weights on one rank only. That rank's next gradient used them, and the commit then
replaced them before any check of the state was due. The job finished, with a model that depended on its size. No release had this.

**Cause.** A large state is compared only every few steps, which relies on a drift staying. Here it does not.

**Fix.** Each rank digests the sharded weights at every step, and the votes compare those. That is one more read of the weights.
